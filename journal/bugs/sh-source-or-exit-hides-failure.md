# sh-source-or-exit-hides-failure

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** In `sh`, `source <(generator) || exit 1` carried on with half of the settings when the generator
  failed.
- **Cause.** The substitution of a tested `source` wasn't wrapped, so that the script could handle its failure, but the
  test never saw that.
- **Fix.** It is wrapped, and a failure ends the text with a `return` of its status. Stored runs keep their rule.
- **Test.** `attempts::scripts::a_tested_source_fails_if_what_makes_its_text_does`, in `crates/cli/tests/runs`.
- **Cost.** `if . <(tool)` now takes its `else` when the tool fails. Speed not measured.
