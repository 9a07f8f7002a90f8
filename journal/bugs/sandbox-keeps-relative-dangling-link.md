# sandbox-keeps-relative-dangling-link

Status: open
Part: 1

- **Found by** a model, testing the fix for sandboxes' links.
- **How it showed.** A sandboxed command builds outside its folders, and keeps a relative link to its product, as `ln -sr` makes.
  The run succeeds, and saves a link that leads nowhere. An absolute link is refused.
- **Promise.** `docs/files.md`: a kept link to what the command made in its container, and which isn't kept, fails the step.
- **Likely cause.** `is_lost_from_above` in `crates/commands/src/attempt/links.rs` gives up at a second `..`.
- **Test.** `checks/open-bugs/tests/sandbox-keeps-relative-dangling-link`, which is expected to fail.
