# small-slices-pin-chunks

Status: fixed

Found by a model, testing the data path.

**How it showed.** 1 MB of small files, picked out of a large archive, took 917 MiB while they waited.

**Cause.** Each body was a slice that kept its whole chunk alive, and only its length was counted.

**Fix.** `untar` and `chunks` copy a body that is under a quarter of its chunk.

**Test.** `small_files_that_wait_do_not_keep_their_archive_in_memory`, in `crates/cli/tests/runs/transfers/memory.rs`.

**Cost.** One more copy of small bodies. Speed not measured.
