# remade-build-still-reruns-packs

Status: open
Class: C
Group: 8
Summary: In some shapes, a lost build still runs again the items that filter its `each`'s files although they took none of its own.

- **Found by** a model, in what [editions](../editions.md) leave. Answers stay right.
- **How it shows.** All items that had begun go back, as they did in 0.5.0, if:
  - A step stands between the `each` and the `filter`, or the two are on different engines, as when the `filter` is inside the `on`.
  - The `filter` uses a value that a step of the item gives.
  - The item reads the stream in another way too, waits for a sink's result, or has a `once` command.
  - The engine of the two `each`es is lost, or the root, and so is a build. The successor gives later files new stamps, so no reader thaws.
- **Fewer go back** if an item that took the build's files has been joined already: it, and the later ones whose large outputs have been read.
- **Cause.** Only the engine of the first `each` knows which item gave a file, and only in memory.
- **Tried.** Nothing. The first needs origins to travel with a stream, and the third needs a filter's stamps to come from them.
- **Test.** The story `open_bug_a_step_between_the_builds_and_the_filter_takes_every_pack_back` shows the first.
