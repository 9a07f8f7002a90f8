# default-try-message-secret

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** A secret that the log hid was whole in a `try`'s `message`.
- **Cause:** The end of the log was taken on the engine, which knows only the command's own secrets.
- **Fix:** The root masks the last 16,000 bytes before the message is cut from them. A built-in's message, which quotes
  data that the program could read anyway, isn't masked.
- **Test:** `a_failures_message_hides_the_secrets_of_other_commands` (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** One round trip to the root for each caught failure with a log. Speed not measured.
