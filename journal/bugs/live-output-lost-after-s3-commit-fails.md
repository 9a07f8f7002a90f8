# live-output-lost-after-s3-commit-fails

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A store refuses to complete an object, which fails the run. What a `live` command prints as it is
  stopped is then in no output and no log, though a failing run is to keep it.
- **Likely cause.** crates/engine/src/root/journal.rs:26. No commit follows a failed one with uploads, since
  crates/storage/src/commit.rs:107 can revoke only the last.
- **Elsewhere.** (read) the outputs of a `once` command that has exited by then take the same path.
- **Tried.** Nothing yet.
- **A fix to try.** let commits that hold only stored streams follow, and have `Revoked` name the commit that it takes back.
- **Test.** `checks/open-bugs/tests/live-output-lost-after-s3-commit-fails`, which is expected to fail.
