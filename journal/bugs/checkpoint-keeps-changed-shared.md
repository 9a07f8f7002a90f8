# checkpoint-keeps-changed-shared

Status: fixed
Class: A
Group: 4

- **Found by** a model.
- **How it showed.** An item read a `shared` file that its neighbour had changed, and took a checkpoint. The run failed, but `resume`
  carried on from that checkpoint and succeeded.
- **Cause.** Checkpoints never had the shared files checked. Nor, by reading, did the kept files or a worker's answer of a
  `repeatable` or unchecked command, before they were given.
- **Fix.** All of them pass `check_inputs` first.
- **Cost.** One look at each shared file for each checkpoint.
- **Test.** `checks/cases/checkpoint-keeps-changed-shared`.
