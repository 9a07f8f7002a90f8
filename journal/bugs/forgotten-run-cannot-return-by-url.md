# forgotten-run-cannot-return-by-url

Status: open
Class: B
Group: 7
Summary: After a restore, `submit --resume s3://...` is to bring back a forgotten run that had begun. It fails any run that has a relative path, though the bucket has that folder's backup.

- **Found by** a model.
- **How it showed.** After a restore, `submit --resume s3://...` is to bring back a forgotten run that had begun. It fails
  any run that has a relative path, though the bucket has that folder's backup.
- **Likely cause.** a taken-over run has no submission, so crates/service/src/root/assignment.rs:144,168 makes it no folder,
  and crates/run/src/briefing.rs:79 gives no movable directory, though the record says `is_movable`.
- **Elsewhere.** the same recovery for a lost service with `--state s3://` (docs/service.md, "The machine is gone for good")
  fails alike. Shown once.
- **Tried.** Only by reading. To make the folder without its upload would turn this failure into a wrong answer for a glob.
- **A fix to try.** make the folder whenever the record is movable, and note the upload's parts under the state.
- **Test.** `checks/open-bugs/tests/forgotten-run-cannot-return-by-url`, which is expected to fail.
