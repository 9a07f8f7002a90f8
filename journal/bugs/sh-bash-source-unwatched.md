# sh-bash-source-unwatched

Status: fixed

- **Found by** a model, as what remained after the fix of [sh-source-takes-other-file](sh-source-takes-other-file.md).
- **How it showed.** In `sh`, a failed `<(...)` was ignored in a sourced file that uses `BASH_SOURCE`.
- **Cause.** Such a file ran unwrapped, so that it was read under its name.
- **Fix.** If it has a substitution it is wrapped, and each expansion of its own name reads a variable that holds that. The
  141 that was listed with this bug is [sh-jobs-half-wrapped](sh-jobs-half-wrapped.md).
- **Test.** `attempts::scripts::a_file_that_asks_for_its_name_gets_it_and_is_strict`, in `crates/cli/tests/runs`.
- **Cost.** Other elements of `BASH_SOURCE` show `/dev/fd/62` for such a file, as for any that is wrapped. Speed not
  measured.
