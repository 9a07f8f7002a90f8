# s3-live-files-never-appear

Status: fixed

Found by a model, testing connectors.

**How it showed.** Files that came in bursts, or from `chunks`, never appeared in S3 while their source lived, and
`stdin()` filled the spool.

**Cause.** The sink has a state only between files, with all its requests answered. It waited for those at the first
file's end after a pause, and had opened the next file before any checkpoint came.

**Fix.** A built-in can say that it defers files. The core then ends each batch at a file's end, has it catch up there
when little else has come or a second has passed, and checkpoints it. The sink and `_stage` both do.

**Test.** `the_files_of_a_burst_appear_without_waiting_for_the_next`, in `crates/cli/tests/runs/transfers/stores.rs`.
The finder's script listed the bucket with a bare `/` in its query, which gave nothing whatever was there, so it was
replaced by one that escapes it.

**Cost.** A sink that is faster than its source waits for its requests more often. Speed not measured.
