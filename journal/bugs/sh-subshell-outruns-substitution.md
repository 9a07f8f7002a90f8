# sh-subshell-outruns-substitution

Status: fixed

- **Found by** a model.
- **How it showed.** Inside `( ... )`, `$(...)` or a piped loop, an `sh` goes on after a failed `<(...)`.
- **Cause.** Only the first shell had the trap and got the signal.
- **Fix.** Each command with a substitution sets the trap in its own shell, which is signalled too.
- **Test.** `no_assignment_test_or_subshell_hides_a_failed_substitution`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
