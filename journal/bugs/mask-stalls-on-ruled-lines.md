# mask-stalls-on-ruled-lines

Status: open
Part: 2

- **Found by** a model, testing the fix of `wrapped-secret-still-shows`.
- **How it showed.** A run's secret starts with dashes, as a PEM key on one line does. A command prints 8 KB of ruled lines, and
  the run stalls for minutes.
- **Promise.** SEC-3.
- **Likely cause.** `Wrapped::find` (crates/commands/src/mask/wrapping.rs) tries every way to read the dashes as secret or as
  margin, from each dash anew.
- **Test.** `checks/open-bugs/tests/mask-stalls-on-ruled-lines`, which is expected to fail.
