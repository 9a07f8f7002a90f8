# floor-passes-the-runs-time

Status: fixed
Part: 3
Summary: For a run that has repeated work after a loss, `status` can give a floor that is longer than the run took.

- **Found by** a model, in [a promise check](../promise-check-43ae9ee5.md). In 2 of 73 runs, `floor_seconds` was 17.1 and 19.2, where `seconds` was 12.9 and 17.6. Both had had
  engines paused or cut off. On f8c15f5d it was 98 and 85 against 74 and 62, in two runs that [stood still](dormant-attempt-holds-up-reports.md) and were cancelled and resumed.
- **Cause.** A lost or stopped reader never says how long it waited for its input, so all of its time was added to that of its input's maker. This was found by reading. The runs above weren't repeated.
- **Fix.** A reader adds only what came after that maker's end, so no command's floor is later than its own end.
- **Test.** `a_lost_reader_adds_to_the_floor_only_what_came_after_its_input`, which gave 18 s for a run of 10.
