# What a run keeps for people is whole or absent

Logs, events, reports and artifacts had twelve known ways to mislead. Most had one root: nothing recorded that a thing was complete, so a reader
took what was there for all of it. The rule is now that each is in the run's state, wherever that is, and counts only once its closing piece is saved.

| Thing | Its closing piece | Who writes it |
|---|---|---|
| A report or an artifact | A piece with `is_last`, and then a rename | The engine, and the root |
| The same in a bucket | Its line in the manifest, after its body | The root's outbox |
| A run's events | `run_finished` | The root, or else whoever ends the run |
| Each series | A later author's segment | Whoever ends the run, if a root could still add to it |

## Choices

The options were weighed by reading, and only the chosen ones were built.

- **Bodies aren't in a series.** That was the plan. But a listing would then read every body, or need their offsets, which with two roots are known only after a put.
  So the series has one line for each file, and bodies are objects of 1 MiB that are named by their hash. A repeat writes the same bytes, and needs no fence.
- **The local manifest is never emptied.** What it names only the store may list, so all replicas agree. What it doesn't name is 0.5.0's, and is listed and served from the folder as before.
- **A file closes by itself, not with its attempt.** A commit doesn't wait for the log's thread to hear of an attempt's end, and a thawed attempt doesn't send its earlier files again.
- **The closer writes as the next root would.** With the highest number, as a success's last words have, a stale closer could silence a live root for good.
  A run with one root that has told its own ending costs no request. At first every root whose exit nobody had seen was closed out. The replicas check, with roots on hosts,
  then saw 8 runs gain a line of `stderr` when a restored queue ended them again. So a success now counts as its root's own closing.
- **Pieces of a log have no numbers.** That would change the log's format, which replicas of 0.5.0 read during an upgrade. The engine already has the place of its last confirmed piece, and
  whatever the log has of the attempt after that is the repeat. Text that differs from it is kept, so the worst case is the old one.
- **Events are synced by their reader.** A sync for each write would slow every run, and only a reader that saves an offset needs one.
- **A roster, not the names.** All names would make events as large as reports. The price is that History says nothing where two runs ran different sets of tests.

## Cost

With a local state each file is synced before it gets its name, on the log's thread. At first they were synced one by one. Now the engine says whether another file
follows, and up to 256 wait to be synced on 16 threads. A thawed attempt doesn't send those again, so they are listed with their hashes, and the next root names them.
`syncfs` wasn't tried, since it waits for other programs' writes. With a bucket, files under 128 KiB that are sent together share an object.

One command with 2,000 small artifacts, on a machine with a load of over 100. The last column is of a development build, and the others of release builds.

| | 0.5.0 | One by one | Together |
|---|---|---|---|
| Local state | 1.0 and 1.1 s | 3.5 and 4.8 s | 2.0 and 2.2 s |
| The same as a cache's hit | 0.3 and 0.4 s | 4.6 and 5.4 s | 0.9 and 1.1 s |
| Requests of a served run with a bucket | 28, with no artifacts there | 2,038 | 107 |

A command with one report still waits for a sync. A listing or a download from a bucket reads the whole manifest, at a request for each commit that had a file.

## Left

[kill-by-hand-loses-last-events](bugs/kill-by-hand-loses-last-events.md), [last-lines-lost-under-load](bugs/last-lines-lost-under-load.md), [usage-drops-unseen-time](bugs/usage-drops-unseen-time.md),
[ending-in-outage-leaves-reports-open](bugs/ending-in-outage-leaves-reports-open.md), [thaw-repeats-summarised-piece](bugs/thaw-repeats-summarised-piece.md) and
[silent-attempts-share-number](bugs/silent-attempts-share-number.md).
