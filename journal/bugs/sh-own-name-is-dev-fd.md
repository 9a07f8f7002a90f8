# sh-own-name-is-dev-fd

Status: fixed

- **Found by** a model, testing the fix of [sh-bash-source-unwatched](sh-bash-source-unwatched.md), which it came with.
- **How it showed.** A sourced file with a `<(...)` got `/dev/fd/62` for its own name in an `eval`, or as the last element
  of `BASH_SOURCE`.
- **Cause.** It was wrapped though not every use of that variable had been replaced.
- **Fix.** Such a file runs as it is again.
- **Test.** `attempts::scripts::a_file_that_asks_for_its_name_gets_it_and_is_strict`, in `crates/cli/tests/runs`.
- **Cost.** A failed substitution in it is ignored, as in bash and as the manual lists.
