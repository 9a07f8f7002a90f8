# checkpoint-duplicates-kept-lines

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A kept file is saved as it is when the checkpoint is sent, and not as it was at the rename. Lines that
  were appended seconds later come back, and are saved twice, with exit 0.
- **Likely cause.** kept files are hard links (crates/checkpoints/src/snapshot.rs:116), which are read only as they are
  packed (packing.rs:48). `verify` looks only at the checkpoint itself.
- **Elsewhere.** a kept file that is rewritten in place, such as a database, comes back in a later or torn state.
- **Tried.** `c03b062a` passed the case, and was undone. With it, `mv new ckpt/next; mv ckpt/next ckpt/latest` repeated output, a kept file that is rewritten after each checkpoint let none be saved, and `a_folder_comes_back_with_its_links_as_links` failed once, apparently since an early checkpoint was passed over.
- **A fix to try.** note each kept file's length and time when it is linked. Pack only that length of one that has grown, and
  pass the checkpoint over if one has changed otherwise. Clone where the disk can.
- **Test.** `checks/open-bugs/tests/checkpoint-duplicates-kept-lines`, which is expected to fail.
