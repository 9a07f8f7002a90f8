# exclude-star-matches-root

Status: fixed

- **Found by** a model, testing globs. The fix of [exclude-matches-above-source](exclude-matches-above-source.md) and those before it caused it.
- **How it showed.** `*/app/**/*.json` dropped every `.json` of a project that was given as `/app` or `../app`.
- **Cause.** The `*` matched the empty name that starts an absolute path, and `..`.
- **Fix.** Only their own spelling matches those.
- **Test.** `a_wildcard_in_an_exclusion_stands_for_neither_the_root_nor_a_step_up`, in `crates/cli/tests/runs/meanings/globs.rs`.
- **Cost.** None known. Speed not measured.
