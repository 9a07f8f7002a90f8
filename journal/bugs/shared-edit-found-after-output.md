# shared-edit-found-after-output

Status: open
Part: 1

- **Found by** a model, reading its fix of [shared-edit-on-tmpfs-unnoticed](shared-edit-on-tmpfs-unnoticed.md).
- **How it showed.** On a tmpfs, a `repeatable` item's output can count before a change to its `shared` files is noticed (from reading, not yet shown).
- **Tried.** Nothing beyond that fix.
- **Test.** None yet.
