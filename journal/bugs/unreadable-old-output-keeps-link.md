# unreadable-old-output-keeps-link

Status: fixed

Found by a model, testing sources and sinks.

**How it showed.** On an ordinary disk, a resumed `write_files` leaves the OLD bytes under a hard link's second name,
and exits 0, if this user may not read the old file.

**Cause.** Reading a label needs the right to read the file, so this fell to the same guess as
[no-xattr-keeps-old-link](no-xattr-keeps-old-link.md).

**Fix.** The same.

**Test.** `a_resumed_run_replaces_both_old_names_of_a_file_that_it_may_not_read`, in
`crates/cli/tests/runs/saving/links.rs`.

**Cost.** None.
