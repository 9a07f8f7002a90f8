# tar-packs-file-below-file

Status: fixed

- **Found by:** a model.
- **How it showed:** `tar()` packs both a file `x` and `x/y`, with exit 0.
- **Cause:** `tar` checked no paths.
- **Fix:** It fails for a path that would be both a file and a folder, in either order.
- **Test:** `tar_refuses_files_that_could_not_all_be_unpacked` (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** That of [tar-hides-clash-of-items](tar-hides-clash-of-items.md).
