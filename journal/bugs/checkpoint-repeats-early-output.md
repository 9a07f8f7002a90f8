# checkpoint-repeats-early-output

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A command renames a checkpoint soon after its start, prints a line and fails. That line is saved as if
  it had come before the rename, so the retry gives it twice, with exit 0.
- **Cause.** A rename that no reported write followed was placed at the end of the output, though writes from before the pipe
  was watched are never reported.
- **Fix.** That is done only if every write since the rename must have been reported. Otherwise the checkpoint is passed
  over.
- **Test.** `checks/cases/checkpoint-repeats-early-output`, which fails with 0.3.0.
- **Cost.** A checkpoint in the first milliseconds of a command that has printed may not be saved.
