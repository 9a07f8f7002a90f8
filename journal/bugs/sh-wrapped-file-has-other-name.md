# sh-wrapped-file-has-other-name

Status: open

- **Found by** a model, while fixing [sh-bash-source-mention-unwatched](sh-bash-source-mention-unwatched.md).
- **How it showed.** In `sh`, a sourced file that has a pipeline or a `<(...)` goes by the name `/dev/fd/62` for what it
  calls in other files, and in its traps and `PS4`.
- **Cause.** Its wrapped text is read from a descriptor, and `BASH_SOURCE` can't be assigned to. Only the file's own
  expansions are rewritten.
- **Tried.** Not wrapping it hides failures. Reading the real file and taking over at its first command, by an alias or
  a DEBUG trap, doesn't work for every first command. Rewriting its callees too would give each of those a descriptor's
  name in turn.
- **Test.** `checks/open-bugs/tests/sh-wrapped-file-has-other-name`, which is expected to fail.
- **Cost.** None.
