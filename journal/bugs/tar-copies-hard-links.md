# tar-copies-hard-links

Status: fixed

- **Found by:** a model, testing plain use. A model worked on the fix.
- **How it showed:** With 401 linked files and a second reader, `tar` wrote no hard link at all.
- **Cause:** It remembered only the last 400, and each copy pushed out the file that the next link needed.
- **Fix:** It remembers the first 131,072, and no copies. Stored runs keep their bytes.
- **Test:** `tar_keeps_the_hard_links_of_many_files_that_could_have_been_parted`
  (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** Past about 1,000 linked files it saves no checkpoint, so a loss packs again from there. Speed not measured.
