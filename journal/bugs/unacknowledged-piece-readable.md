# unacknowledged-piece-readable

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A root is killed while it joins an object, and the run is then cancelled. Its unacknowledged output can
  be read in the bucket for good. Needs minio and nginx.
- **Likely cause.** crates/storage/src/remote/upload/joining.rs:117 completes each piece, and only a success sweeps
  (remote/leftovers.rs:69).
- **Elsewhere.** none found.
- **Tried.** Nothing yet.
- **A fix to try.** remove a run's pieces when it is cancelled or fails. A `resume` makes them again anyway.
- **Test.** `checks/open-bugs/tests/unacknowledged-piece-readable`, which is expected to fail.
