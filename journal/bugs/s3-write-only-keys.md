# s3-write-only-keys

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** With keys that may only write, a `write_files` of 30 files or one large `write` failed with 403, and saved nothing.
  So did keys that may write only the outputs' own names.
- **Cause:** A list of uploads of over 2 KiB moves to a hidden object, which must be read back before anything is completed.
- **Fix:** The list is first offered to the root, which keeps it in the state folder if it may not look at that object, or if the
  store refuses the write. An engine that can't read a list has the root check its uploads. A sink's state is as before.
- **Test:** `keys_that_may_only_write_can_write_many_files` and `keys_that_may_write_only_the_outputs_can_write_many_files_and_resume`
  (crates/cli/tests/runs/transfers/rights.rs).
- **Cost:** Two new questions between engines. Each list also goes to the root, and takes a request more. Speed not measured.
