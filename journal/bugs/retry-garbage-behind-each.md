# retry-garbage-behind-each

Status: open

- **Found by:** a model, as a tester of the fix of [retry-garbage-fails-item](retry-garbage-fails-item.md). A model worked on it.
- **How it shows:** With an `each` between a command with `retries` and a step that fails on a failing attempt's output, the
  run ends before the retry.
- **Cause:** The failure waits only for the next end of an item, though a retry further up can take whole items back.
- **Tried:** Nothing was built. Waiting for the stream's end would hold a true failure back until every item of that `each`
  had run, perhaps for hours after the command had succeeded. An item's end would have to say whether it can still be taken
  back, between engines too, with a later word once it no longer can.
