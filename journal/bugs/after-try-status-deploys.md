# after-try-status-deploys

Status: fixed

- **Found by:** a model.
- **How it showed:** `after: [tests]` and `after: [tests.ok]` are refused for a `try`, but `after: [tests.status]` is accepted,
  and releases and deploys a build whose tests failed, with exit 0.
- **Cause:** The check went by the type `Bool` alone.
- **Fix:** The compiler follows what a `try` or an unchecked command gives through values, built-ins and calls, and refuses it in
  `after`.
- **Test:** `nothing_that_a_try_gives_is_a_gate_but_its_failures` and `an_unchecked_command_is_no_gate`
  (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs.
