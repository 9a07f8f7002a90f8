# sh-assignment-hides-failure

Status: fixed

- **Found by** a model.
- **How it showed.** `sh` ignores the failure of the first of two `$(...)` in an assignment, and releases with an empty version.
- **Cause.** An assignment has the status of its last substitution.
- **Fix.** The others leave a note, which is read after the assignment. A signal, as for `<(...)`, made bash 5.2 end with status
  2.
- **Test.** `no_assignment_test_or_subshell_hides_a_failed_substitution`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
