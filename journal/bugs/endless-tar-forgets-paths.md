# endless-tar-forgets-paths

Status: open
Part: 1
Summary: In a program with `stdin()` or a `live` command, `tar()` packs two files that clash, with exit 0, if more than 512 other paths come between them.

- **Found by** a model, while fixing `tar-hides-clash-of-items`.
- **How it showed.** In a program with `stdin()` or a `live` command, `tar()` packs two files that clash, with exit 0, if more
  than 512 other paths come between them.
- **Promise.** FILE-3.
- **Likely cause.** `choose` in crates/lang/src/emit/packed_paths.rs bounds the list of paths there.
- **Tried.** A full list was weighed. It soon outgrows a saved state, and without one nothing of an endless input is acknowledged.
- **Test.** `checks/open-bugs/tests/endless-tar-forgets-paths`, which is expected to fail.
