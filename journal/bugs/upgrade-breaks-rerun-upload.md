# upgrade-breaks-rerun-upload

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** After an upgrade, no run of 0.2.0 that has an upload can be run again, though the service still holds
  that upload.
- **Likely cause.** crates/service/src/queue/uploads.rs:89 looks for parts under their team's names. Earlier releases named
  them by their hashes alone, which only `unpack` (line 112) allows for.
- **Elsewhere.** a run of the first 0.1.0 has no team, so earlier.rs:12 refuses its rerun with "your team has no run".
- **Tried.** Nothing yet.
- **A fix to try.** in `rerun`, link an earlier run's parts under the new names.
- **Test.** `checks/open-bugs/tests/upgrade-breaks-rerun-upload`, which is expected to fail.
