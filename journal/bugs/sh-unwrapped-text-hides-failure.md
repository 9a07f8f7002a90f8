# sh-unwrapped-text-hides-failure

Status: open

- **Found by** a model, as what remains after the fix of
  [sh-bash-source-mention-unwatched](sh-bash-source-mention-unwatched.md).
- **How it showed.** In `sh`, a failed `<(...)` is ignored, as in plain bash, in text that can't be wrapped, such as a file
  that an alias or a variable sources. The manual lists the forms.
- **Cause.** Only a `source` or `eval` that the scanner sees hands its text to the wrapper.
- **Tried.** The common form is mended: a file that uses `BASH_SOURCE` is now wrapped, and so is all that it includes. See
  [sh-wrapped-file-has-other-name](sh-wrapped-file-has-other-name.md). With `BASH_ENV` in `env` it still isn't, and there
  another wrapped file goes by a descriptor's name. A function in place of `source` would reach the other forms, but makes
  `declare` local.
- **Test.** `attempts::scripts::what_a_file_sources_from_its_own_folder_is_strict`, in `crates/cli/tests/runs`, covers the
  part that is mended. The rest is `checks/open-bugs/tests/sh-unwrapped-text-hides-failure`, which is expected to fail.
- **Cost.** None.
