# no-xattr-keeps-old-link

Status: fixed

Found by a model, testing others' leads.

**How it showed.** On a disk without extended attributes, a resumed `write_files` over an earlier tree leaves the OLD
bytes under a hard link's second name, and exits 0.

**Cause.** Keeping an old file moves the change time of all its names, so the second looked like the run's own, and a
link with no body was accepted on that guess.

**Fix.** An old file with no readable label is also kept under its inode's number, so it is known by any name. A link
with no body is made again unless it is the same file as its published first name. Where a file system gives birth
times, a file born before the run is never the run's.

**Test.** `a_resumed_run_replaces_both_old_names_on_a_disk_with_no_attributes`, in
`crates/cli/tests/runs/saving/links.rs`.

**Cost.** One more link for each old file on such a disk.
