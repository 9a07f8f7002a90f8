# store-deletion-reaches-command

Status: fixed

- **Found by** a model, on real processes. No release had it.
- **How it showed.** A slow `rm -r` was inside a kept tree when a run took that. The command saw 1,000 of its 8,000 files, and
  the run succeeded.
- **Cause.** `rm` works through the folders that it has open, so it followed the tree out of the store, and went on after the
  stamps had been compared.
- **Weighed, not built.** Always making the folders anew costs a rename for each file. Doing so only after damage has been seen
  misses a program that has opened a folder and removed nothing yet.
- **Fix.** The time of access of a tree's own folder tells whether anything has listed it. If so, or if a listing of our own
  doesn't show there, the files move into new folders. The tree's own folder is never used again.
- **Test.** `a_deletion_of_the_store_that_is_under_way_reaches_no_command` in `crates/blobs/tests/trees.rs`.
