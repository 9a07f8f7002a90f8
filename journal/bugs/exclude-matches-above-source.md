# exclude-matches-above-source

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** `**/test/**/*.json` left out every `.json` of a project that lay somewhere below a folder called
  `test`. It came with the fix of [exclude-above-base-ignored](exclude-above-base-ignored.md).
- **Cause.** An exclusion that starts with `**` could name any of the glob's fixed folders.
- **Fix.** It must name the last of them.
- **Test.** `meanings::globs::an_exclusion_may_be_written_from_above_the_fixed_folders`, in `crates/cli/tests/runs`.
- **Cost.** None.
