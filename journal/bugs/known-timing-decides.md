# known-timing-decides

Status: open

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** With the same bytes, a pause decides whether the run succeeds: (a) a built-in fails just past what
  `head` needs; (b) a step fails on output that a caught command takes back.
- **Cause:** (a) A command doesn't say how much it needed. (b) The failure wasn't held.
- **Tried:** (b) is fixed with [retry-garbage-ends-run](retry-garbage-ends-run.md). For (a), two designs were weighed
  and neither was built. Always reading such an input to its end hangs `tail -f | ... | head -1`, which works today.
  Dropping the failure if the command exits needs to know that it isn't waiting for more, and an empty pipe doesn't
  tell: a command that has read all and still works looks the same as one that waits.
- **Test:** For (b), `nor_does_one_that_fails_on_what_a_caught_command_takes_back`
  (crates/cli/tests/runs/contract/caught.rs).
