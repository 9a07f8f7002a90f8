# known-keep-star

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** `keep: ["*"]` left out the content of folders, in silence if a plain file matched too.
- **Cause:** A wildcard in last place matched only files.
- **Fix:** In `keep` and `keep_optional` it takes a folder with all below it. Stored runs keep their old listing.
- **Test:** `keep_takes_a_folder_that_a_wildcard_matches_with_its_content` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** A changed meaning: such globs keep more. Speed not measured.
