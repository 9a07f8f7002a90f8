# forgotten-run-fails-on-fresh-checkout

Status: open
Part: 3
Summary: After a restore, the same `--key` is to bring a forgotten run back. From a fresh checkout, whose files have the same bytes and later times, it fails that run for good.

- **Found by** a model.
- **How it showed.** After a restore, the same `--key` is to bring a forgotten run back. From a fresh checkout, whose files
  have the same bytes and later times, it fails that run for good.
- **Likely cause.** the key's note has only the id and digest (crates/service/src/queue/key_notes.rs:17), so
  queue/mod.rs:280-281 joins the old state to the new request's upload.
- **Elsewhere.** files that the run had yet to look at, and its secrets, silently come from the second request.
- **Tried.** Nothing yet.
- **A fix to try.** keep the list of the upload's parts in the note, and use those while they exist.
- **Test.** `checks/open-bugs/tests/forgotten-run-fails-on-fresh-checkout`, which is expected to fail.
