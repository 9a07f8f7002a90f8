# Lineage of items

## The problem

An `each` joins its items' outputs into one stream, mostly as references to chunks on the engines that made them. When one of those was lost,
every later item ran again. With a kill every 3 s, a job of 9 s was unfinished after 60. The simulator missed it, since its check of waste
stopped at the first fault.

The `each` did keep joined items, frame and all, while their output was unread. Four slips defeated that:

1. Joining trimmed the item's own stream, which was the only place where it looked for references.
2. A lost item had no references left, so it looked safe, and was dropped.
3. An item that was opened again dropped its input.
4. Lost items were made again one at a time, as the join came to each.

And by design an item was forgotten once it was read, or its `each` had ended.

## The check, first

`Losses`, in the simulator, grants a command one more start for each lost attempt at itself or at what it waits for. Any other start fails.
A story says which commands wait for which, so random programs don't have this bound. `kill_one_in_every` never stops, and requires an end.
All five stories with the bound failed on the old code.

## Options

| Where the data of a joined item is kept | Why not |
|---|---|
| Its own stream, with its frame, until it is acknowledged | Tried in a prototype, and it mends the waste. But references hold loans, so holders would spool what had been read, and hand it to their parent as they left. Frames also end with the `each`. |
| The old joined stream, split at the lost item | Not built. A page of the spool may straddle two items, and a void chunk takes its whole page. |
| **A transcript, with small pieces and only the names of chunks** | Chosen. It holds no loan. It is whole for just as long as something else keeps the chunks, which is just when a reader could ask for them. |

So the slips weren't mended one by one, and have no figures of their own: no code is left in which they could occur.

| Question | Chosen |
|---|---|
| When is a lost item made again? | As soon as an unread chunk of it is void. Waiting for the reader put the work after the last item. Shared chunks wait, since every reader may have a copy. So do items with `once`. |
| How many at once? | The width. The head never waits for a place, since later items may be waiting for it, so each loss may add one. |
| Its input? | Kept if a command made it. Otherwise a second reader takes the item's own range, so that inputs aren't spooled for a loss that may never come. |
| Does a finished `each` stay? | No: it finishes, and leaves its records with its node. Staying would hold up its group's commit. Only a guest stays, for up to 10 s as before, since its frame goes when it finishes. |
| Records on disk? | No. They get a quarter of the memory for work, and then the oldest go. An engine stops taking references at a number of chunks of the same order. |
| A stamp for each item? | No. A mark must stand for all that came before it. With its old stamp, a later item would let a reader stay that had waited for the lost attempt, if the new one gave the same bytes. So readers still go back to the lost item, and an `each` downstream runs its later items again. |

## What is left

- An item that rests is made again whole, with any `each` inside it.
- An item with over a 64th of the memory for work in small pieces has no transcript, and runs again with a lost one before it.
- What has waited for a lost attempt runs again. Only a second copy helps there.
