# sh-variable-passes-for-wrapper

Status: fixed

- **Found by** a model, on real processes.
- **How it showed.** In text without wrappers, a failed `<(...)` was still ignored if its command named something like
  `$lib_sh_text`.
- **Cause.** Any `_sh_` in a command was taken for a wrapper's variable.
- **Fix.** Only a name that starts so is.
- **Test.** `attempts::scripts::text_that_cannot_be_wrapped_fails_by_name_if_it_has_a_substitution`, in
  `crates/cli/tests/runs`.
