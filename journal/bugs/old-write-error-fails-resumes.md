# old-write-error-fails-resumes

Status: fixed
Class: B
Group: 22

- **Found by** a model.
- **How it showed.** The disk fails a tree's write-back for a moment, and the run rightly ends. The disk is well again, but
  one `resume` after another fails with that old error.
- **Likely cause.** the kernel keeps each file's old write error until a sync has reported it. `save_staged_again` writes the
  files again, and takes that old error for a failure of its own sync (crates/sinks/src/unsaved.rs:48). Each of 16 threads
  stops at its first error (syncs.rs:168), so a root clears only 16 files.
- **Elsewhere.** `save_again` (unsaved.rs:22), for the journal, where `resume` exits 2, which says that nothing ran.
- **Fix.** A new root syncs each unsaved file once before it writes that again, and ignores the result.
- **Cost.** One more sync for each such file, 16 at a time.
- **Test.** `checks/cases/old-write-error-fails-resumes`.
