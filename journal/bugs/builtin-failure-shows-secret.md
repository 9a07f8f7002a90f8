# builtin-failure-shows-secret

Status: fixed

- **Found by:** a model, from a gap that the fix of [default-try-message-secret](default-try-message-secret.md) left. A model
  worked on the fix.
- **How it showed:** `parse_json` failed on a text that was a secret, and the `message` of its `try` quoted that whole.
- **Cause:** Only a command's message went to the root to be masked.
- **Fix:** So does that of a built-in or an expression. A stored run of an earlier release keeps its messages, since it may
  have acknowledged them.
- **Test:** `a_built_ins_failure_hides_the_secret_that_it_quotes` (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** One round trip to the root for each caught failure. Speed not measured.
