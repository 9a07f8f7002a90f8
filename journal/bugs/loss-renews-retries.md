# loss-renews-retries

Status: open

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A lost engine or a drain gives a command all of its `retries` again.
- **Cause:** Outside a pool the count is only in the delegate's memory.
- **Tried:** Not tried, for lack of time. The root would have to keep the count by the command's path, and be asked
  before each first start.
