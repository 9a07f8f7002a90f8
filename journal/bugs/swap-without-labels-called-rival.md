# swap-without-labels-called-rival

Status: fixed
Class: C
Group: 22

- **Found by:** a model, testing the fixes of 0.2.0.
- **How it shows:** On a disk without extended attributes, a deployment that swaps its finished folder with the live one fails
  with "another run or program has replaced", if the older file's change time equals its time of writing. Some disks keep only
  one time. On others a file from `file` can be written and published within one tick of the clock.
- **Cause:** The fix of [swapped-folder-called-rival](swapped-folder-called-rival.md) spared an old file only if it had a label.
- **Fix.** Such a file is spared if the run's own folder is found under another name beside its old one, or beside one above it (`has_moved` in `crates/state/src/homes.rs`).
- **Test.** `checks/cases/swap-without-labels-called-rival`.
