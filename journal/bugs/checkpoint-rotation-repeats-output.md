# checkpoint-rotation-repeats-output

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** `mv ckpt/latest ckpt/previous` counts as a new checkpoint, with all that has been printed since. After a
  loss, the old step comes back with the later step's output, which is then saved twice, with exit 0.
- **Likely cause.** any `MOVED_TO` in the folder is a new checkpoint (crates/os/src/supervise/renames.rs:55,
  crates/commands/src/attempt/checkpoint/renames.rs:94), even of the file that is already saved. It replaces the good
  manifest.
- **Elsewhere.** `mv ckpt/3 ckpt/3.deleting` before `rm -r`, and `mv ckpt/3 ckpt/best`.
- **Tried.** `c03b062a` passed the case, and was undone. With it, `mv new ckpt/next; mv ckpt/next ckpt/latest` repeated output, a kept file that is rewritten after each checkpoint let none be saved, and `a_folder_comes_back_with_its_links_as_links` failed once, apparently since an early checkpoint was passed over.
- **A fix to try.** watch `MOVED_FROM` too, and ignore the rename of what was already a checkpoint, or keep its first place
  in the output.
- **Mind.** the tests in crates/cli/tests/runs/attempts/checkpoints.rs offer a passed-over checkpoint again with `mv ckpt/3
  new; mv new ckpt/3`. That is sound, since nothing has been printed since its first rename, and must still be saved.
- **Test.** `checks/open-bugs/tests/checkpoint-rotation-repeats-output`, which is expected to fail.
