# after-list-of-false-deploys

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** A sink went ahead `after:` a list or an option of `Bool` that held `false`, and a `live` command after
  a plain one.
- **Cause.** The refusal knew only `Bool` itself, and only `once`.
- **Fix.** It covers those too.
- **Test.** `meanings::checks::a_bool_is_no_gate_for_what_cannot_be_undone`, in `crates/cli/tests/runs`.
- **Cost.** A wider refusal. Stored runs are spared.
