# floor-passes-the-runs-time

Status: open
Part: 3
Summary: For a run that has repeated work after a loss, `status` can give a floor that is longer than the run took.

- **Found by** a model, in [a promise check](../promise-check-43ae9ee5.md). In 2 of 73 runs, `floor_seconds` was 17.1 and 19.2, where `seconds` was 12.9 and 17.6. Both had had
  engines paused or cut off. On f8c15f5d it was 98 and 85 against 74 and 62, in two runs that [stood still](dormant-attempt-holds-up-reports.md) and were cancelled and resumed.
- **Guess.** The chain adds up attempts that were stopped or lost, and that had overlapped.
