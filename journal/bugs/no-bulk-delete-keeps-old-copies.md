# no-bulk-delete-keeps-old-copies

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** On a store that refuses `POST ?delete`, a run that succeeds leaves a readable copy of each object that
  it replaced, and says nothing. Needs minio and nginx.
- **Likely cause.** crates/s3/src/object.rs:181-189 sends even one key that way, and drops every result.
- **Elsewhere.** every user of `remove` and `remove_all`, such as a state's merged records and a cache's evictions.
- **Tried.** Nothing yet.
- **A fix to try.** fall back to a DELETE for each key, and say in the log what couldn't be removed.
- **Test.** `checks/open-bugs/tests/no-bulk-delete-keeps-old-copies`, which is expected to fail.
