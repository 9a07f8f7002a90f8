# hard-link-opens-private-file

Status: fixed

Found by a model, testing sources and sinks.

**How it showed.** `write_files` replaces a private file (600) by one that all can read, if the new one is a hard link
to an earlier file of the tree.

**Cause.** A hard link took the rights of its first name, whatever it replaced.

**Fix.** An empty file shows which rights a copy would get there. If the first name has another owner, group or ACL, or
a wider mode, a copy is saved.

**Test.** `a_hard_link_does_not_open_a_private_file_that_it_replaces`, in `crates/cli/tests/runs/saving/links.rs`.

**Cost.** Such names are no longer one file.
