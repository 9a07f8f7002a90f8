# kept-link-to-input-refused

Status: open
Part: 3

- **Found by** a model, comparing ordinary builds with 0.3.0.
- **How it showed.** `npm ci` with `keep: ["node_modules"]` fails if a workspace has a `bin`. Its link leads to an unchanged
  input, which counts as made by the command since npm has set its mode again. A hard link to it does the same. It worked
  in 0.3.0.
- **Promise.** FILE-1. docs/files.md and the upgrade step refuse only a link to "something which the command made".
- **Likely cause.** `is_dropped` in `crates/commands/src/attempt/links.rs` goes by the time of change.
- **Test.** `checks/open-bugs/tests/kept-link-to-input-refused`, which is expected to fail.
