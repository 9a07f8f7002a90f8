# old-write-error-fails-resumes

Status: open
Class: B
Group: 22
Summary: The disk fails a tree's write-back for a moment, and the run rightly ends. The disk is well again, but one `resume` after another fails with that old error.

- **Found by** a model.
- **How it showed.** The disk fails a tree's write-back for a moment, and the run rightly ends. The disk is well again, but
  one `resume` after another fails with that old error.
- **Likely cause.** the kernel keeps each file's old write error until a sync has reported it. `save_staged_again` writes the
  files again, and takes that old error for a failure of its own sync (crates/sinks/src/unsaved.rs:48). Each of 16 threads
  stops at its first error (syncs.rs:168), so a root clears only 16 files.
- **Elsewhere.** `save_again` (unsaved.rs:22), for the journal, where `resume` exits 2, which says that nothing ran.
- **Tried.** Nothing yet.
- **A fix to try.** in `write_again`, sync each file once before writing it, and ignore that result.
- **Test.** `checks/open-bugs/tests/old-write-error-fails-resumes`, which is expected to fail.
