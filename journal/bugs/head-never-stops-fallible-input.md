# head-never-stops-fallible-input

Status: contract

- **Found by** a model.
- **How it showed.** `head` has printed its two lines and exited, but the run never ends, since the endless input passes a
  lambda with `n + 1`.
- **Why it stays.** Whether the unread rest would fail can't be known without reading it, so timing would decide the result. That is
  [the rule](../rule-gates.md). The log and `status` name the wait, and say to put `take` before the command.
- **Test.** `arithmetic_that_fails_far_past_what_a_command_reads_counts`, in `crates/cli/tests/runs/contract/timing.rs`.
