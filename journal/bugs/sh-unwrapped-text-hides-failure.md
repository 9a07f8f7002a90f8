# sh-unwrapped-text-hides-failure

Status: fixed

- **Found by** a model, as what remains after the fix of
  [sh-bash-source-mention-unwatched](sh-bash-source-mention-unwatched.md).
- **How it showed.** In `sh`, a failed `<(...)` is ignored, as in plain bash, in text that can't be wrapped, such as a file
  that an alias or a variable sources. The manual lists the forms.
- **Cause.** Only a `source` or `eval` that the scanner sees hands its text to the wrapper.
- **Tried.** The common form is mended: a file that uses `BASH_SOURCE` is now wrapped, and so is all that it includes. See
  [sh-wrapped-file-has-other-name](sh-wrapped-file-has-other-name.md). With `BASH_ENV` in `env` it still isn't, and there
  another wrapped file goes by a descriptor's name. A function in place of `source` would reach the other forms, but makes
  `declare` local.
- **Fix.** Text that the scanner can't read is refused if it has `<(` or `>(`. The `DEBUG` trap that watched such text for
  SIGPIPE now also refuses a file, a command or an `eval`'s variable with a substitution, and is set beside `expand_aliases` too.
  It reads whole files since bash shows it no redirection of a loop, as in `done < <(tool)`. Text from `/dev/stdin` or a named pipe
  is now wrapped. So is what a variable runs, if the script or `env` gives `eval`, `source` or `.` as a value. The trap isn't set for
  every `$CC`: it needs `set -T`, which changes what a `RETURN` trap means. So a name that is put together at run time
  is still not seen.
- **Test.** `attempts::scripts::text_that_cannot_be_wrapped_fails_by_name_if_it_has_a_substitution` and
  `included_text_is_strict_however_it_is_included`, in `crates/cli/tests/runs`.
- **Cost.** A script with both `coproc` and a substitution is refused.
