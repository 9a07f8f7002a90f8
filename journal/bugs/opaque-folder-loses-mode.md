# opaque-folder-loses-mode

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** A layer empties a folder with an opaque whiteout, and doesn't list the folder itself. The folder's mode
  goes from 700 to 755.
- **Likely cause.** crates/images/src/cover.rs:53 stops at an opaque folder, so line 30 finds no lower one to take the mode
  from.
- **Elsewhere.** a layer with `bin/tool` and no entry for `bin` turns a lower `bin -> usr/bin` into a folder that has only
  `tool` (layer.rs:165). The manual doesn't say what such a layer gives.
- **Tried.** Nothing yet.
- **A fix to try.** look for an implied folder's mode and owner past an opaque whiteout in it, but not past a whiteout of the
  folder itself.
- **Test.** `checks/open-bugs/tests/opaque-folder-loses-mode`, which is expected to fail.
