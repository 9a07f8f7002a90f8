# checkpoint-drops-own-names

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A folder checkpoint comes back without its files that have names like Offshoot's own. The log says that
  the command carries on from it, and the run saves a short result with exit 0.
- **Likely cause.** crates/checkpoints/src/packing.rs:19 walks with `Glob::kept(["**"])`, which hides Offshoot's own names.
  The snapshot and its check use the same walk.
- **Elsewhere.** a named pipe in the folder is dropped in silence too.
- **Tried.** `c03b062a` passed the case, and was undone. With it, `mv new ckpt/next; mv ckpt/next ckpt/latest` repeated output, a kept file that is rewritten after each checkpoint let none be saved, and `a_folder_comes_back_with_its_links_as_links` failed once, apparently since an early checkpoint was passed over.
- **A fix to try.** walk with `Glob::everything`.
- **Test.** `checks/open-bugs/tests/checkpoint-drops-own-names`, which is expected to fail.
