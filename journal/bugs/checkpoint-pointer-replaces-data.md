# checkpoint-pointer-replaces-data

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A trainer renames its folder `ckpt/5` into place, and then a small file `ckpt/latest` that names it.
  That file becomes the checkpoint, and the saved folder is removed. The retry starts from step 0, after the output of the
  first five steps, and the run succeeds.
- **Likely cause.** crates/commands/src/attempt/checkpoint/renames.rs:94-95 takes each rename as a whole checkpoint, which
  replaces the one before.
- **Elsewhere.** a checkpoint of several files, such as data and an index, or one for each rank; `sed -i` on any match. See
  also `checkpoint-rotation-repeats-output`.
- **Tried.** `c03b062a` passed the case, and was undone. With it, `mv new ckpt/next; mv ckpt/next ckpt/latest` repeated output, a kept file that is rewritten after each checkpoint let none be saved, and `a_folder_comes_back_with_its_links_as_links` failed once, apparently since an early checkpoint was passed over.
- **A fix to try.** save all matches that the command has renamed into place and not removed. Unchanged parts aren't sent
  again.
- **Mind.** saving all matches at each rename leaves `checkpoint-rotation-repeats-output` as it is. And the manual's `mv new
  ckpt/5` removes none, so saving all would grow without bound, against SPOT-4.
- **Test.** `checks/open-bugs/tests/checkpoint-pointer-replaces-data`, which is expected to fail.
