# wrapped-secret-still-shows

Status: open
Part: 1

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** A password of 14 bytes shows whole in the log if a tool wraps it with a margin such as `| `, or with a
  space or a backslash before the line end, or splits it by the code of `tput sgr0`.
- **Promise.** SEC-3 (docs/secrets.md: "across line ends, indentation and colour codes"; it admits short parts around other
  text).
- **Likely cause.** A form of split-secret-part-shows. `Gap::at_start` in crates/commands/src/mask/wrapping.rs knows only `ESC
  [` codes, line ends, and blanks after those. By design, up to 3 bytes before a line end show too.
- **Test.** `checks/open-bugs/tests/wrapped-secret-still-shows`, which is expected to fail.
