# live-in-try-hangs

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A step that keeps going failed outside a `try`, and fed a `live` command inside. The run hung.
- **Cause:** The command turned that into a caught failure, whose checkpoint is unfinished and never committed, while
  its followers waited for that commit.
- **Fix:** Such a failure ends the run, as it does with no `try`.
- **Test:** `a_try_does_not_catch_an_outside_failure_by_way_of_a_live_command`
  (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** None.
- **The case:** Its program is now refused, since it never reads the `try`'s `ok`. It was rerun with `if ....ok {}` added.
