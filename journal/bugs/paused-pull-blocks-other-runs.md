# paused-pull-blocks-other-runs

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A run that is paused in the middle of a pull, as by Ctrl-Z, makes every other run that needs the layer
  wait for ever.
- **Likely cause.** crates/images/src/store.rs:213 and :250-258 wait for `HEX.pull` for ever.
- **Elsewhere.** the shared lock at :203, behind a paused `remove_unused`.
- **Tried.** Nothing yet.
- **A fix to try.** wait only while the holder makes progress. Then unpack into a folder of one's own, and rename it if the
  layer is still missing.
- **Test.** `checks/open-bugs/tests/paused-pull-blocks-other-runs`, which is expected to fail.
