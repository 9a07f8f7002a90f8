# default-link-reads-outside

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** A link in a checkout gave the content of a private key, which was published.
- **Cause:** `read_files` opened a link's target wherever it was.
- **Fix:** A link out of the glob's fixed folders has `data` only if every user may read the file and enter each folder on the
  way to it. The same holds for files in a linked folder that the glob enters, which had the same leak. Folders that hold the
  tree too aren't asked. Asking them was tried first, and refused a plain `../real/day.log` in any private home or
  temporary folder. So a file of mode 644 that only such a shared folder protects is still read. Stored runs are spared.
  [link-reads-shared-folder](link-reads-shared-folder.md) has since replaced this rule.
- **Test:** `a_link_gives_content_only_from_the_globs_folders_and_those_that_are_named` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** Links to one's own private files now fail, unless the glob starts above both ends. Speed not measured.
