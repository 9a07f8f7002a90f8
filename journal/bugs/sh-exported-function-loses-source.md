# sh-exported-function-loses-source

Status: fixed

- **Found by** a model, testing the fix of [sh-bash-source-mention-unwatched](sh-bash-source-mention-unwatched.md),
  which it came with.
- **How it showed.** An exported function with `${BASH_SOURCE[1]##*/}`, from a library that has a `<(...)`, printed no
  name in a child script, and failed it under `set -u`.
- **Cause.** The rewritten expansion needs an array that only the sourcing shell had.
- **Fix.** The expansion makes the array itself.
- **Test.** `attempts::scripts::a_file_is_strict_and_sees_what_bash_shows_however_it_mentions_its_name`, in
  `crates/cli/tests/runs`.
- **Cost.** None.
