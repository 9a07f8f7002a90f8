# What exists for each item takes its true cost

Five bugs passed `--memory` or ended a run that could have finished. In each, something was made for every item without asking
[the budget](memory.md), or at a price that had been guessed. The rule is that it asks first, oldest first, at a measured price,
and that what needn't be in memory isn't. The budget's ranks and queues already did the first part, so nothing new decides who waits.

Each row is the bug's own script, run once on a build with `opt-level = 1` on a loaded machine. Each change serves one row.

| Case | Limit | Before | After |
|---|---|---|---|
| 80,000 linked items are skipped at once | 160 MiB | `over_limit`, 305 MiB | Caught, 91 MiB |
| 20,000 results of 5 kB wait for the first | 64 MiB | `over_limit` | Finishes, 41 MiB |
| 1,500 hits at once | 64 MiB | 171 MiB, and `over_limit` with 256 descriptors | 40 MiB, finishes with 256 |
| A worker's items and answers of 15 MB, beside other work | 64 MiB | 73 MiB | 44 MiB |

## Linked items

A join opens its item, and only the node's next run stows it. So a batch has one join for each 256 KiB of the budget.

Open items have their own account. While it has half of what the other tables leave, only items within twice the width of the head
start. Two simpler rules were rejected on paper:

- *Start only the first unfinished item.* A graph whose results are kept for one last item would run one item at a time, though waiting
  frees nothing there. And behind a slow reader the first unfinished item moves on without end, while the head stands still.
- *Go by all tables.* The links of a large graph may take half by themselves, and then one slow item would stop items whose results
  go to disk.

## The cache

A request's thread took about 44 KiB of stack. It is charged 64 KiB with the frames, so that fewer items start. A look-up is charged 384 KiB
from when it has its key, for a chunk or a small entry.

- Charging that from the start would let look-ups that wait for an earlier command take the room of those that could go on.
- Asking with a message from the cache's thread would add a round trip to each hit. The core withholds the end of the last input instead.
- A refusal of the oldest work ends the run, and a program may name hundreds of hits outside any `each`. So these wait while any other
  look-up can get on without its reader, and otherwise go past the limit, since that reader may need them first.

A result that is to be kept made its file when its command was queued. It now does so at the first output.

## Workers

Taking 32 MiB from the budget can't work at 64 MiB, where it has 28. Mapping the file would count in the resident size too. So the text
stays in its file, and `serde_json` skips over values through a window, which gives their ranges. Texts under 64 KiB are parsed in place.

## Waiting outputs

`heaptrack` on 8,000 outputs gave 7,212 bytes for each at the peak, against the 1,536 that were charged:

| Part | Bytes |
|---|---|
| An empty node of the tree's map of bodies | 1,600 |
| The rest of the sink and its publisher | 2,000 |
| The commit's copies of the states | 700 |
| The journal's record, encoded, gathered and framed | 1,500 |
| Checkpoints in the core, and the rest | 1,400 |

The empty node, the last file's header and two of the three copies of each state are now freed, and the price is 5 KiB. At 64 MiB, 5,400
outputs then finish in 46 MiB, and 14,000 end as `over_limit` at the 5,728th, in 43.

That cut the documented 100,000 at 256 MiB to 30,000, so a second pass took more away. These are heap bytes for each output:

| Change | Saves |
|---|---|
| Past 512 open sinks, a finished `write` or `write_files` keeps only its two paths. Its publisher is made again for each phase of the commit, and reads what is staged again. | 950 |
| A large record is written in parts, and never copied | 700 |
| Sinks, commits and the journal's summary share one copy of a state, and a sink keeps none of its first | 450, by their sizes |
| The `each`'s last checkpoint stays in its leaf while the node has it too. It was put away, and came back as a copy. | 470 |
| A saved value has no spare room | 120 |

100,000 outputs then took 339 MiB, and 74,000 took 254 of 256. So the price is 2.5 KiB, which lets 60,000 wait. The guess that the commit's
own copies were all that stood in the way was wrong. Two thirds of the peak are there before the commit begins. The rest is the record, which lists
every output twice, and the compaction that so large a record sets off. The outputs of one cut are acknowledged by one record, so the commit
can't be split. To have no limit here, the cut itself would have to be on disk (`fewer-outputs-may-wait`).

## Stamps

These still grow with retries. A settled stream is replayed with the stamps in its last checkpoint, and readers compare theirs with
them, so any that is forgotten makes acknowledged work look out of date. That rules out keeping only the last few, dropping those
before the floor, and giving a joined item its `each`'s first stamp again. They would have to be stored in the stream's copy, which is a new format.
