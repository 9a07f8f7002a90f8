# sandbox-keeps-dangling-link

Status: fixed

- **Found by** a model, testing commands under `--isolate`.
- **How it showed.** A sandboxed command builds in `/var/tmp` or `/dev/shm`, and keeps a link to its product. The product goes
  with the sandbox, and the run saves a dangling link with exit 0. For `/tmp` that is refused.
- **Cause.** Only `/tmp` was known to go with a container.
- **Fix.** The target is looked up in the container's layers, and is lost if a command wrote it there or it is in `/dev/shm`. A
  tree with an `etc` and that target of its own is taken for a system's root, and passes.
- **Test.** `checks/cases/sandbox-keeps-dangling-link`, and `only_what_was_written_after_the_start_is_added` in
  `crates/commands`.
- **Cost.** A listing of a few entries for each container. Not measured.
