# exclude-folder-drops-file

Status: fixed

- **Found by:** a model, testing plain use. A model worked on the fix.
- **How it showed:** `exclude: ["**/build/"]` also dropped a script called `build`. `src/*/` gave plain files.
- **Cause:** A last `**` may stand for nothing, so the name before it matched whatever its kind.
- **Fix:** A name that is followed by `**` matches only a folder, or a link to one. Object storage asks the same of an empty
  object, once it knows whether that is a folder's marker. Stored runs keep their old listing.
- **Test:** `a_glob_for_folders_matches_no_plain_file` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** A changed meaning. Speed not measured.
