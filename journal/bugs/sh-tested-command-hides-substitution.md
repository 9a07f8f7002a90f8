# sh-tested-command-hides-substitution

Status: fixed

- **Found by** a model.
- **How it showed.** Adding `|| exit 1` to a command makes `sh` ignore the failures of its `<(...)` and `>(...)`. So a check of
  two unreadable archives passes, and a cut list is saved.
- **Cause.** No note was left where `-e` is off.
- **Fix.** A substitution in a tested command leaves its note, unless `|| true` follows.
- **Test.** `no_assignment_test_or_subshell_hides_a_failed_substitution`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
