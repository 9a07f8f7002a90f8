# try-drops-files-before-fault

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A `try` unpacks an archive that is cut short in its last file, to save what is left of it. With a
  `filter` before `write_files`, none of the whole files before the fault is saved, and another reader of the same stream
  counts none. Exit 0.
- **Likely cause.** `Untar::withhold` (crates/builtins/src/files/untar/mod.rs:187-199) keeps such files for the archive's
  end, and a fault in `feed` or `finish` (:530) drops them. journal/bugs/untar-saves-before-late-mode.md has this as a cost.
  The manual says only that they wait, and known-issues.md lacks it.
- **Elsewhere.** `after:` on a `write_files` inside a `try` takes back the files before a fault of its own input, unless the
  planner has made its `_until` a copy (crates/core/src/plan/specialise.rs:255).
- **Tried.** Nothing yet.
- **A fix to try.** give what was withheld before failing, with mode 700 for the folders that are still unlisted. Or state
  the exception in docs/failures.md, and say in the failure's message how many files were dropped.
- **Test.** `checks/open-bugs/tests/try-drops-files-before-fault`, which is expected to fail.
