# sh-bash-source-mention-unwatched

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** In `sh`, a failed `<(...)` is ignored in a sourced file that mentions `BASH_SOURCE` in some forms,
  so half an output is saved with exit 0.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/sh-bash-source-mention-unwatched`, which is expected to fail.
