# sh-bash-source-mention-unwatched

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** In `sh`, a failed `<(...)` was ignored in a sourced file that had the word `BASH_SOURCE` in a
  comment, a string, or any form but element 0.
- **Cause.** Such a file wasn't wrapped, so that it kept its name.
- **Fix.** A file with a substitution is always wrapped. Expansions of other elements, of the whole array and among the
  words of an `eval` are rewritten too, and the file is read under a spelling of the descriptor's path that is its own.
  Reading the wrapped text under the real name, by an alias or a DEBUG trap at its first command, was weighed: neither
  works for every first command. What remains is [sh-unwrapped-text-hides-failure](sh-unwrapped-text-hides-failure.md).
- **Test.** `attempts::scripts::a_file_is_strict_and_sees_what_bash_shows_however_it_mentions_its_name`, in
  `crates/cli/tests/runs`. `a_file_that_asks_for_its_name_gets_it_and_is_strict` has its check of a quoted
  `'$BASH_SOURCE'` back.
- **Cost.** In such a file's traps, `PS4` and error messages, and for what it calls in other files, its name is that
  path, as for any wrapped file. Speed not measured.
