# split-secret-part-shows

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A tool wraps its lines in the middle of a password of 14 bytes. Both halves are under 8 bytes, so the
  log shows all of it.
- **Likely cause.** crates/commands/src/mask/fragments.rs:6.
- **Elsewhere.** colour codes within a secret, as from `grep --color` (not tried).
- **Tried.** Nothing yet.
- **A fix to try.** also match a secret across line ends, indentation and colour codes. For any other text in between, no fix
  is possible without garbling logs.
- **Test.** `checks/open-bugs/tests/split-secret-part-shows`, which is expected to fail.
