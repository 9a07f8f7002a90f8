# one-time-url-asked-twice

Status: open
Class: C
Group: 23
Summary: A program checks the digest of a download before it saves it, as in the manual. The download outgrows the spool meanwhile, so its one-time URL is asked for again, and the run fails with 410.

- **Found by** a model.
- **How it showed.** A program checks the digest of a download before it saves it, as in the manual. The download outgrows
  the spool meanwhile, so its one-time URL is asked for again, and the run fails with 410.
- **Likely cause.** crates/core/src/streams/downloads.rs:1 spares only a download that waits for a `try`'s `ok`.
- **Elsewhere.** a URL whose body changes (read).
- **Tried.** Nothing yet.
- **A fix to try.** spare any download whose reader waits for the end of its other reader.
- **Test.** `checks/open-bugs/tests/one-time-url-asked-twice`, which is expected to fail.
