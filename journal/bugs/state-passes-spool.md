# state-passes-spool

Status: open
Class: B
Group: 23
Summary: A `try` saves and tests a build of 200 MiB, and its outcome starts a command. The state folder takes a whole copy, although `--spool` is 16 MiB.

- **Found by** a model.
- **How it showed.** A `try` saves and tests a build of 200 MiB, and its outcome starts a command. The state folder takes a
  whole copy, although `--spool` is 16 MiB.
- **Likely cause.** crates/core/src/execution/copies.rs:94.
- **Elsewhere.** (read) a download that waits for an `ok`, a `once` command's output, and what a `live` one prints in its
  grace.
- **Tried.** Nothing yet.
- **A fix to try.** replay from the sink's staged file, which has the same bytes. Or give all that lies beside the spool a
  limit of its own.
- **Mind.** `over_limit` passes this case but undoes journal/bugs/try-ok-copy-over-spool.md, whose test has the same program.
  An output that has appeared may be changed or taken, so it is no safe copy to replay.
- **Test.** `checks/open-bugs/tests/state-passes-spool`, which is expected to fail.
