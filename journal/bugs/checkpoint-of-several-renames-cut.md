# checkpoint-of-several-renames-cut

Status: open
Part: 1

- **Found by** a model, testing 0.3.0.
- **How it showed.** If one checkpoint takes several renames, and the command is lost between two or there are over eight,
  the next attempt can repeat output.
- **Cause.** Nothing tells an engine which rename completes a checkpoint.
- **Tried.** The last eight matches are saved together, and a snapshot is taken again if one of them is replaced meanwhile.
- **Test.** `checks/open-bugs/tests/checkpoint-of-several-renames-cut`, which is expected to fail.
- **Cost.** None.
