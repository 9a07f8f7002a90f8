# checkpoint-repeats-early-output

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A command renames a checkpoint soon after its start, prints a line and fails. That line is saved as if
  it had come before the rename, so the retry gives it twice, with exit 0.
- **Likely cause.** the pipes are watched only once the process is running
  (crates/commands/src/attempt/checkpoint/mod.rs:131, renames.rs:57), so earlier writes are never reported. A rename that no
  reported write follows is then given the count from after those writes when the command is gone (renames.rs:98 and :90). So
  it needs an attempt that prints nothing more before it fails, times out or is drained.
- **Elsewhere.** renames.rs:57 ignores a failure of `add_pipe`, as at `fs.inotify.max_user_watches`. Then no write is ever
  reported, and any last checkpoint can be misplaced.
- **Tried.** `c03b062a` passed the case, and was undone. With it, `mv new ckpt/next; mv ckpt/next ckpt/latest` repeated output, a kept file that is rewritten after each checkpoint let none be saved, and `a_folder_comes_back_with_its_links_as_links` failed once, apparently since an early checkpoint was passed over.
- **A fix to try.** watch the pipes before the launch, and never place a rename by `unplaced` if a pipe that is read had no
  watch.
- **Test.** `checks/open-bugs/tests/checkpoint-repeats-early-output`, which is expected to fail.
