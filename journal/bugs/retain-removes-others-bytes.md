# retain-removes-others-bytes

Status: fixed

- **Found by:** a model, testing `retain`. No release had it.
- **How it showed:** After `cp mine out/0.ts`, `write_files(out, retain: 2)` removed that file in its turn. In a bucket, a `write`
  to a retained object's key was taken for a replay: it ended the run as `diverged`, or with the same bytes it was acknowledged,
  for the other sink to remove. And on MinIO, a commit of `a` and `a/b` succeeded with the second hidden.
- **Cause:** A file that is written over in place keeps its label. A retained file claims no path, so that the run can forget it.
- **Fix:** A file is removed only if it still has its content too. An upload refuses an object with a rolling sink's stamp. A
  retained object looks at the claims again just before it appears.
- **Tests:** `a_file_that_was_written_over_in_place_is_not_removed`, `only_its_own_older_files_are_removed` and
  `a_retained_object_is_not_also_a_folder_of_the_same_commit`, in the `rolling.rs` files of crates/storage/tests.
- **Cost:** Each file on a disk is read once before it is removed.
