# checkpoint-rotation-repeats-output

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** `mv ckpt/latest ckpt/previous` counts as a new checkpoint, with all that has been printed since. After a
  loss, the old step comes back with the later step's output, which is then saved twice, with exit 0.
- **Cause.** Any rename to a match was a new checkpoint, even that of an old one.
- **Fix.** The old name of each rename is watched too. Another name for a recent checkpoint makes no new one. If that had yet
  to be taken, it keeps its first place in the output.
- **Test.** `checks/cases/checkpoint-rotation-repeats-output`, which fails with 0.3.0.
- **Cost.** None.
