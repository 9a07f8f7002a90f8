# debug-trap-forks-without-end

Status: fixed
Class: B
Group: 3

- **Found by** a model, before any release had it: with `set -T`, a `DEBUG` trap and `PIPESTATUS`, a script took all of its machine's processes.
- **Cause.** Each trap started by taking the relays out of `PIPESTATUS`, with a pipeline whose stages ran the trap again.
- **Fix.** A `DEBUG` trap gets no such start. It needs none before the script's own commands.
- **Test.** `a_debug_trap_that_subshells_inherit_does_not_run_itself`. The old code wasn't run on it, since there the replay comes before the
  trap's own limit.
