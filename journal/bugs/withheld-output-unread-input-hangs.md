# withheld-output-unread-input-hangs

Status: fixed

- **Found by:** a model, as a tester of the fix of [starts-on-output-taken-back](starts-on-output-taken-back.md).
- **How it showed:** In a `try`, a server whose first line starts a client, and which reads its large input only then, hung the run.
- **Cause:** That fix withheld the line until the input had ended.
- **Fix:** It was undone.
- **Test:** `a_caught_command_may_start_a_client_before_it_reads_its_input` (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** That bug is open again.
