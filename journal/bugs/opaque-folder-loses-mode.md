# opaque-folder-loses-mode

Status: fixed

- **Found by:** a model.
- **How it showed:** A layer empties a folder with an opaque whiteout, and doesn't list the folder itself. The folder's mode
  goes from 700 to 755.
- **Cause:** An unpacked layer had the same marks for a folder that it emptied and one that it deleted and used again. The
  search for a mode stopped at both.
- **Fix:** Only the first is marked as implied, and the search goes on below it.
- **Test:** `an_unlisted_folder_keeps_its_mode_if_it_is_emptied_but_not_if_it_is_deleted` (crates/cli/tests/images/layers.rs).
- **Cost:** A layer with either kind of folder that 0.3.0 has unpacked is pulled again,
  [beside the old copy](releases-replace-shared-layer.md). Each cover is made again once.
