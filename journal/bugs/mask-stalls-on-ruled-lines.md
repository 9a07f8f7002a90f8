# mask-stalls-on-ruled-lines

Status: fixed

- **Found by** a model, testing the fix of `wrapped-secret-still-shows`.
- **How it showed.** A run's secret starts with dashes, as a PEM key on one line does. A command prints 8 KB of ruled lines, and
  the run stalls for minutes.
- **Promise.** SEC-3.
- **Cause.** `Wrapped::find` (crates/commands/src/mask/wrapping.rs) tried every way to read the dashes as secret or as
  margin, from each dash anew.
- **Fix.** A margin that isn't blank counts only after a letter or digit of the secret.
- **Test.** `ruled_lines_are_no_wrapped_key` (crates/commands/src/mask/mod.rs).
- **Cost.** None known.
