# killed-guard-restarts-for-ever

Status: fixed

- **Found by** a model.
- **How it showed.** `sh("kill -9 $PPID; sleep 1") | stdout()` started over 200 times in 5 s, with 0.2.0 too.
- **Cause.** Only a SIGKILL of the command's own process was counted. A dead guard, a killed container's keeper, a lapsed lease and
  removed files all lose an attempt while its engine lives, and nothing bounded those.
- **Fix.** One count for each command on its engine takes every loss that the run didn't order. The 20th fails the run, and a SIGKILL
  counts as four, so its limit is still five. Five for all was rejected: a guard's death also hits the sound commands beside the
  culprit. [Pauses of the root don't count](paused-root-fails-command.md).
- **Test.** `a_command_that_keeps_killing_itself_or_its_guard_fails_the_run`, in `crates/cli/tests/runs/attempts/forced_ends.rs`.
- **Cost.** Nothing tells who killed a guard, so the failure may name a neighbour. The simulator's planted endless losses now end, so
  it plants commands that log for ever instead.
