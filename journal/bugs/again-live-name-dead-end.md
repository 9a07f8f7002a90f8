# again-live-name-dead-end

Status: open
Part: 2
Summary: A `live` command has saved a file, and is cancelled. After `resume --again` it gives that file again with the same bytes, as `ffmpeg` does its `init.mp4`, and numbers the rest on. The run fails for good.

- **Found by** a model.
- **How it showed.** A `live` command has saved a file, and is cancelled. After `resume --again` it gives that file again
  with the same bytes, as `ffmpeg` does its `init.mp4`, and numbers the rest on. The run fails for good.
- **Likely cause.** crates/storage/src/claims.rs:252.
- **Elsewhere.** `restart: true`, at its first restart (read).
- **Tried.** Nothing yet.
- **A fix to try.** pass over a file of a later attempt whose path and bytes are those that were saved.
- **Test.** `checks/open-bugs/tests/again-live-name-dead-end`, which is expected to fail.
