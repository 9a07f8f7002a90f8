# retain-resume-overwrites-newer-run

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** With `retain`, the resume of a failed run overwrites the files of a later run that has succeeded, and fails
  only afterwards.
- **Cause:** Retained files were listed as outputs only when their sink ended, so nothing looked at them.
- **Fix:** The sink looks at what it retains on `resume`, and at each file that it removes. It refuses to replace what another
  run has written since its own first file, by the disk's or store's clock. Without labels, `unlabelled-retain-misses-rival` is
  left.
- **Test:** `a_run_whose_retained_file_is_replaced_neither_goes_on_nor_resumes` (crates/storage/tests/harness/rolling.rs).
- **Cost:** Not measured.
