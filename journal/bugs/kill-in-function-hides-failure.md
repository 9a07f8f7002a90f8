# kill-in-function-hides-failure

Status: fixed

- **Found by:** a model, testing the fix of unsent-kill-hides-failed-substitution.
- **How it showed:** `read x < <(check); pid=$!; stop() { kill $pid; }` succeeded although `check` failed and `stop` never ran.
- **Cause:** `list` (crates/commands/src/script/scan.rs) meets a function's body as the next command, and took its `kill` as sure.
- **Fix:** What follows a function's head counts as a command that may be skipped.
- **Test:** `checks/cases/kill-in-function-hides-failure`.
- **Cost:** [indirectly-killed-server-fails](indirectly-killed-server-fails.md).
