# glob-bang-folder-is-empty

Status: fixed

- **Found by:** a model, testing files and object storage.
- **How it showed:** `read_files("!inbox/*", optional: true)` gave no files, with exit 0.
- **Cause:** The one glob of `read_files` was parsed as an entry of a list, where a `!` excludes.
- **Fix:** It is read as `./!inbox/*`. Stored runs list what they did.
- **Test:** `a_glob_may_start_with_an_exclamation_mark` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** None.
