# index-ignores-cpu-variant

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Of an index with builds for several levels of CPU, the first is run, though this machine does not have
  that level.
- **Likely cause.** crates/images/src/manifest.rs:27-31 doesn't read `variant`, and :67 takes the first fit, even one with no
  platform.
- **Elsewhere.** usable images that are refused: an index inside an index (store.rs:112-115), a gzip layer labelled as plain
  (manifest.rs:90-97), and a layer whose last file isn't padded (layer.rs:34). reg.py has them as `nested`, `mislabelled` and
  `unpadded`.
- **Tried.** Nothing yet.
- **A fix to try.** rank the entries, and leave out variants that the machine lacks. Follow nested indexes, and tell
  compression by the first bytes.
- **Test.** `checks/open-bugs/tests/index-ignores-cpu-variant`, which is expected to fail.
