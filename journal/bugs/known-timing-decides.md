# known-timing-decides

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** With the same bytes, a pause decides whether the run succeeds: (a) a built-in fails just past what
  `head` needs; (b) a step fails on output that a caught command takes back.
- **Cause:** (a) A command doesn't say how much it needed. (b) The failure wasn't held.
- **Tried:** (b) is fixed with [retry-garbage-ends-run](retry-garbage-ends-run.md), except behind `stdin()` or a `live`
  command, where waiting [hid failures for ever](endless-input-hides-item-failure.md). For (a), a rule that ignores timing must
  count such a failure always or never.
  - Always: this was built for every input that is known to end, which was then read on after the command's exit. It gave one
    status with and without a pause. It was undone, since `range(1_000_000_000_000) | to_json() | exec(["head", "-n", "2"])`
    no longer ended, and a bad line far beyond what `head` needs failed a run that passes today. On `stdin()` it can't be
    had at all: `tail -f | ... | head -1` must end, and until it does it looks just like a pause before a bad line.
  - Never, unless the command was waiting for more: a pipe doesn't tell that. A command that has read all and still works looks
    the same as one that waits, and in `cat | head -1` one process does wait. A false end, or a byte of bait, would let the
    command act on input that it was never given.
  - The same, asking the kernel. On Linux `/proc` shows a plain `read` of the pipe. But a probe showed `until read -t 0; do sleep .2; done`,
    which needs more, as a mere wait for a sleep, so its failure would be hidden for ever. A `select` on the pipe and one on
    nothing wait in the same place, so timing would still decide for event loops. It would also turn loud failures into successes.
  - No fix of (b) behind `stdin()` is possible with today's meanings. During the pause the run has seen just what it sees in
    [endless-input-hides-failure](endless-input-hides-failure.md), so it must fail. It must then fail with no pause too, on what the
    command would have printed for the good part of its input, and knowing when it has printed that is (a) again.
- **Fix:** (a) It always counts. A command reads an input that could fail to its end, and its log and the status say at once to use
  `take`. Steps that can't fail for their types stop as before. (b) The compiler refuses the shape. See [timing](../timing.md).
- **Cost:** `head` no longer stops an endless input behind a step that could fail.
- **Test:** `a_failure_past_what_a_command_reads_counts_however_late_it_comes` (crates/cli/tests/runs/contract/timing.rs),
  `a_step_that_could_fail_on_what_an_endless_input_may_have_taken_back_is_refused` (crates/cli/tests/runs/meanings/checks.rs),
  `checks/cases/known-timing-decides`, and for (b) with an input that ends, `nor_does_one_that_fails_on_what_a_caught_command_takes_back`
  (crates/cli/tests/runs/contract/caught.rs).
