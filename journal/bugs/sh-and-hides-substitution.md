# sh-and-hides-substitution

Status: fixed

- **Found by** a model, testing the fix of [sh-guarded-source-fails](sh-guarded-source-fails.md), which it came with.
- **How it showed.** A failed `< <(...)` or `> >(...)` was ignored before `&&` or `|| exit 1`, so cut output was saved.
- **Cause.** Any tested command's redirections were spared, though the test never sees their failure.
- **Fix.** Only a `< <(...)` before `|| true` or `|| :` is, and the `<(...)` of a tested `source`.
- **Test.** `attempts::scripts::a_script_may_handle_the_failure_of_what_it_sources_or_redirects`, in
  `crates/cli/tests/runs`.
- **Cost.** None.
