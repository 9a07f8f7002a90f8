# stamps-grow-with-retries

Status: open
Class: B
Group: 8
Summary: Each retry or loss of an item that had printed adds 16 bytes to the later checkpoints of its `each` and of its readers, for good.

- **Found by:** a model, by reading. It was a part of [indexes-still-grow](indexes-still-grow.md).
- **How it shows:** Each checkpoint lists the stamps of all its step's earlier output. An item that is lost or retried after it has
  printed adds one, of 16 bytes. Checkpoints are weighed with them, but the copy that each stream has isn't counted.
- **Cause:** Both ends of a connection must give a position the same stamp, so one engine alone can't drop old ones.
- **Tried:** Only on paper. [Three ways to drop them](../true-costs.md#stamps) would give a replay other stamps than its readers saw.
- **Test:** `checks/open-bugs/tests/stamps-grow-with-retries` is expected to fail. Of 25 items that each print and are retried, a late
  one adds about 200 bytes more to the journal than an early one.
