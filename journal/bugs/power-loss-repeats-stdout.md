# power-loss-repeats-stdout

Status: fixed

Found by a model, testing state.

**How it showed.** After a power loss, `resume >> FILE` prints again what FILE already has, since the journal's note of
that file was never synced.

**Cause.** The journal's note of the file wasn't synced, and named a device number that may change.

**Fix.** It is synced before the first byte, and holds only the inode. Old notes still match. Zeros in place of the last
write are cut off.

**Test.** `the_journal_names_the_file_durably_before_anything_is_printed`, in
`crates/cli/tests/runs/saving/printing.rs`.

**Cost.** One sync for each root that prints to a file.
