# emit-open-file-in-new-folder

Status: fixed

**Found by** a model, testing the fixes to commands.

**How it showed.** A command that made a folder and at once opened two `emit` files there failed by chance, with "was
changed after it was complete".

**Cause.** A file that was found by listing a new folder counted as closed.

**Fix.** A read lease, which the kernel refuses while a file has a writer, tells whether it is. If not, it waits for a
writer's close. On a disk without leases it is as before.

**Test.** `attempts::emitted::a_file_that_was_opened_before_its_folder_was_watched_is_not_complete`, in
`crates/cli/tests/runs`.

**Cost.** A few system calls for each file that is found so. Speed not measured.
