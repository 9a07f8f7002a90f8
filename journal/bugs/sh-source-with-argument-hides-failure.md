# sh-source-with-argument-hides-failure

Status: fixed

- **Found by** a model, testing the fix of [sh-source-or-exit-hides-failure](sh-source-or-exit-hides-failure.md).
- **How it showed.** `source <(generator) prod || exit 1` carried on when the generator failed.
- **Cause.** Only a substitution that was the sole argument counted as sourced.
- **Fix.** The first argument does, after any `--`.
- **Test.** `attempts::scripts::a_tested_source_fails_if_what_makes_its_text_does`, in `crates/cli/tests/runs`.
- **Cost.** None.
