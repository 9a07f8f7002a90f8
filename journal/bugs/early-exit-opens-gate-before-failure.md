# early-exit-opens-gate-before-failure

Status: fixed

- **How it showed.** `grep -q` reads the output of two test shards, and a `once` deployment and a `write` are `after:` it. Both go
  ahead at the first line, although the second shard then fails the run. So they do if the input ends in a `fail`.
- **Fix.** [A command has succeeded only when all that it was given has](../rule-gates.md).
- **Test.** `a_reader_that_has_exited_waits_for_every_fallible_step_before_it`, in `crates/cli/tests/runs/meanings/wholes.rs`.
