# kill-loses-events-of-saved-commands

Status: fixed
Class: A
Group: 12

- **Found by** a model. Under load, `endless::in_its_folder` now and then lacked the events of items that had been saved before its root was killed.
- **Cause,** by reading. A commit waited for the events before it only with a state in a bucket. With a local one they could still be in memory, behind a sync of their file, and what is committed never runs again.
- **Fix.** Every served root writes its events before it commits. [So does any other](kill-by-hand-loses-last-events.md).
- **Test.** `endless::in_its_folder`, under load. With 12 at once, 1 of 200 runs lacked items 35 to 37 before the fix, and none of 300 after it.
