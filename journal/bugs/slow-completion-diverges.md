# slow-completion-diverges

Status: open
Part: 2
Summary: A root dies while the store takes 25 s to complete its object. `resume` gives that up after 20 s and runs the command again. The first object then appears, and the run is `diverged` for good.

- **Found by** a model.
- **How it showed.** A root dies while the store takes 25 s to complete its object. `resume` gives that up after 20 s and
  runs the command again. The first object then appears, and the run is `diverged` for good.
- **Likely cause.** crates/storage/src/remote/completion.rs:28.
- **Elsewhere.** dropped-upload-needs-new-run.
- **Tried.** Nothing yet.
- **A fix to try.** wait the 150 s that a live root does, and take a revoked commit up again if its object turns up.
- **Mind.** don't lengthen the wait. The older `s3-upload-lost-after-commit` gives each `resume` 30 s, and an upload that was
  dropped looks the same. Take the revoked commit up again when its object turns up.
- **Test.** `checks/open-bugs/tests/slow-completion-diverges`, which is expected to fail.
