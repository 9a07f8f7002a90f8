# checkpoint-unread-keep-dead-end

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A command has `checkpoint` and `keep`, and only its `stdout` is read. After one lost engine its kept
  files don't come back, but `keep` still requires them. The run fails, and so does every `resume`.
- **Likely cause.** crates/commands/src/attempt/checkpoint/mod.rs:75 saves kept files only if `spec.read[2]`, while
  crates/commands/src/attempt/keep.rs:130 requires them whether or not they are read.
- **Elsewhere.** none seen. A retry or a drain takes the same way.
- **Tried.** Nothing yet.
- **A fix to try.** save the kept files in either case, or note in the checkpoint which globs had matched.
- **Test.** `checks/open-bugs/tests/checkpoint-unread-keep-dead-end`, which is expected to fail.
