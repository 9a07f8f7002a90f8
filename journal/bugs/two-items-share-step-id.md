# two-items-share-step-id

Status: fixed
Class: A
Group: 4

- **Found by** a model.
- **How it showed.** A lister's engine was lost, and its next attempt listed `b` before `a`. So `b` got the `OFFSHOOT_STEP_ID` that
  `a` had had, and a target that took it as an idempotency key never published `b`.
- **Cause.** The id was a hash of the step's place, in which an item is only its number.
- **Fix.** Wherever that place rests on an attempt at a command, the id also has the values of all the items around it. A file
  stands for its path. Other ids are as they were.
- **Left.** [moved-item-gets-new-step-id](moved-item-gets-new-step-id.md).
- **Cost.** One digest of each item that has commands, and 8 bytes in each hand-off. A run of 0.5.0 that names the variable beside
  an `each` isn't resumed.
- **Test.** `checks/cases/two-items-share-step-id`.
