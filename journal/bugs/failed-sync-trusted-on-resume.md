# failed-sync-trusted-on-resume

Status: fixed

Found by a model, testing state.

**How it showed.** After a sync has failed, `resume` trusts what the page cache still shows of other sinks' staged
files, and of the file behind stdout. It exits 0, and the disk holds zeros.

**Cause.** After a failed write-back the cache shows the bytes as clean, and only the sinks of the failed commit were
dropped.

**Fix.** A new root writes again all that is staged beyond the acknowledged states, syncs it, and drops it from the
cache, so that the usual checks read the disk. It does the same for the doubtful end of a `stdout` file, which a root
also cuts back when its own sync fails. Dropping the cache alone was tried first: it passed this case, but ext4 then
fails reads of the blocks that were never written, which left a journal unreadable.

**Test.** `what_a_disk_failed_to_take_of_a_waiting_sink_is_staged_again` and
`what_a_disk_failed_to_take_of_stdout_is_printed_again`, in `crates/cli/tests/runs/saving/disks.rs`.

**Cost.** Every `resume` writes and reads once more what was staged and unacknowledged, and reads staging files from the
disk. Speed not measured.
