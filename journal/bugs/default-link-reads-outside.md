# default-link-reads-outside

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** A link in a checkout gave the content of a private key, which was published.
- **Cause:** `read_files` opened a link's target wherever it was.
- **Fix:** A link out of the glob's fixed folders has `data` only if every user may read the file and enter each folder above
  it. The same holds for files in a linked folder that the glob enters, which had the same leak. Stored runs are spared.
- **Test:** `a_link_out_of_the_tree_gives_only_what_every_user_may_read` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** Links to one's own files in a private home folder now fail, unless the glob starts above both ends. Speed not
  measured.
