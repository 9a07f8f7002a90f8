# cancel-cannot-reach-s3-run

Status: open
Class: A
Group: 10
Summary: `cancel s3://...` from another folder of the same machine fails, and the run goes on to deploy.

- **Found by** a model.
- **How it showed.** `cancel s3://...` from another folder of the same machine fails, and the run goes on to deploy.
- **Likely cause.** crates/cli/src/commands/cancel.rs:68. Only the local folder has the root's address.
- **Elsewhere.** `status`.
- **Tried.** Nothing yet.
- **A fix to try.** put a request in the bucket, which the root already asks within each lease.
- **Test.** `checks/open-bugs/tests/cancel-cannot-reach-s3-run`, which is expected to fail.
