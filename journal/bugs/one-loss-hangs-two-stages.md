# one-loss-hangs-two-stages

Status: fixed
Class: B
Group: 8

- **Found by** a model, with one killed builder in a job of two stages whose log is saved. About one kill in six hung it for good.
- **Cause,** in two steps. The `each` went back to the lost item with a new stamp, but left its readers to find that out. One that differs goes
  back to the barrier before it, and a stream keeps only 64 passed barriers. With none it went to the start, behind a commit, so the root started `main` anew.
  The engines that it let go were then taken for holders, which would never say that their attempts had stopped.
- **Fix.** The `each` takes its readers back at once. A reader with no barrier goes to where the stamp last changed. No committed item is made again
  ahead of need. And when `main` stops, its holders go with it. See [the design](../one-loss-in-a-wide-job.md).
- **Tests.** The stories `a_reader_that_is_a_hundred_items_ahead_goes_back_only_to_the_lost_one` and
  `main_starts_anew_although_an_engine_that_it_has_let_go_held_chunks`. Both failed first.
