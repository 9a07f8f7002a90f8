# sh-wrapped-file-has-other-name

Status: fixed

- **Found by** a model, while fixing [sh-bash-source-mention-unwatched](sh-bash-source-mention-unwatched.md).
- **How it showed.** In `sh`, a sourced file that had a pipeline or a `<(...)` went by the name `/dev/fd/62` for what it
  called in other files, and in its traps and `PS4`.
- **Cause.** Its wrapped text is read from a descriptor, and bash's own `BASH_SOURCE` can't be assigned to. Only the
  file's own expansions were rewritten.
- **Fix.** The shell inherits a variable of that name, so bash doesn't make the protected one, and keeps up the plain array
  that the script puts there. A wrapped file sets its own name in it, and the rewriting of expansions is gone. Tried with
  bash 4.4, 5.0 and 5.2. With `BASH_ENV` in `env` that isn't done, since its file runs before the array is made: see
  [sh-unwrapped-text-hides-failure](sh-unwrapped-text-hides-failure.md).
- **Test.** `attempts::scripts::a_wrapped_file_has_its_name_everywhere`, in `crates/cli/tests/runs`.
- **Cost.** Such a file runs in an `eval`, so `set -x` shows one more `+`, and its last status sets off an `ERR` trap once
  more. Speed not measured.
