# checkpoint-loses-mode-of-input

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A command makes a read-only input executable, and then makes a checkpoint. After its engine's loss the
  kept file has its old mode, and is saved so, with exit 0.
- **Likely cause.** `move_into` (crates/checkpoints/src/packing.rs:90) takes any read-only file with the same size and time
  for one of `shared`, and doesn't restore it. The mode isn't compared.
- **Elsewhere.** a read-only input that the command replaces by other bytes with the same size and time, as from an archive
  with fixed times.
- **Tried.** Nothing yet.
- **A fix to try.** compare the mode too, and spare only files that did come from `shared`.
- **Test.** `checks/open-bugs/tests/checkpoint-loses-mode-of-input`, which is expected to fail.
