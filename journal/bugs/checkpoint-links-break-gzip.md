# checkpoint-links-break-gzip

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** After its first checkpoint, every kept file of a command has a second name, for as long as it runs.
  `gzip` then refuses the file, and the run fails with no fault.
- **Likely cause.** the snapshot hard-links every kept file (crates/checkpoints/src/snapshot.rs:116), and stays in the
  `watch` channel after it is saved, until the next replaces it (crates/commands/src/attempt/checkpoint/mod.rs:195).
- **Elsewhere.** `xz`, `bzip2` and `gunzip` refuse such files too. `tar c` says "file changed as we read it" when links are
  made or dropped, which is just after each rename.
- **Tried.** Nothing yet.
- **A fix to try.** drop a snapshot once it is saved. To close the rest, clone or copy the files, or hold them open, in place
  of linking.
- **Test.** `checks/open-bugs/tests/checkpoint-links-break-gzip`, which is expected to fail.
