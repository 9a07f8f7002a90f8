# unsent-checkpoint-fills-disk

Status: fixed
Class: C
Group: 20

- **Found by** a model, by reading: a checkpoint of over 1 GiB that is replaced before it is sent might fill its command's file system.
- **Fix.** The rule for checkpoints had already ended that. Copies are kept outside that file system, and with no room for one the command rests.
- **Tried.** With `disk: 1300MiB` and the root paused, a command replaced a checkpoint of 1,200 MiB four times. It had 2,435 MiB free before each.
- **Test.** None of its own. `checks/cases/checkpoint-transcript-fills-disk` shows that they are kept outside.
