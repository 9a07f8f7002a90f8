# Spooling against recomputing

## The problem

When an engine is lost, its input is needed again. The producer can have kept it, at a cost in every run, or make it
again, at a cost only after a loss. Both were built: commit d4e0441 keeps nothing that has been read.

## Measurements

Three runs of each, alternately, on a 32-core machine at a load of about 60 from other work. Medians, with the worst in
brackets. The wall times of `tree.flow` are mostly noise there, so read its CPU. The engine that was killed was the latest
to have started.

| Work | Policy | Seconds | CPU seconds | MB redone | Commands started |
|---|---|---|---|---|---|
| 100 MiB through `gzip` and then `xor`, each on an engine | Spool | 3.7 (4.1) | 5.3 | 0 | 1 |
| | Recompute | 3.6 (3.9) | 4.9 | 0 | 1 |
| The same, `xor` killed at 70 MB | Spool | 3.6 (3.8) | 6.0 | 1 (3) | 1 |
| | Recompute | 6.1 (6.3) | 9.8 | 85 | 2 |
| 1 GiB in 22 items, a command each, on a pool of 6 | Spool | 1.9 (2.0) | 11.1 | 0 | 22 |
| | Recompute | 1.8 (1.8) | 9.5 | 0 | 22 |
| The same, one engine killed | Spool | 2.2 (2.4) | 11.0 | 21 (39) | 23 (23) |
| | Recompute | 2.2 (2.5) | 8.6 | 24 (29) | 23 (24) |
| `tree.flow`, 4 GiB | Spool | 7.2 (12.7) | 69.8 | 0 | |
| | Recompute | 8.8 (11.1) | 61.8 | 0 | |
| The same, a leaf killed | Spool | 11.2 (12.2) | 67.5 | 2 (3) | |
| | Recompute | 9.2 (10.6) | 61.8 | 58 (67) | |

## The choice

Spool command output whose reader may be lost, and the bodies of items that may start again. It costs 8 to 17% more CPU
on these runs, which do little else. Recomputing makes a loss cost a whole command, which is minutes for a build. It also
starts every later item of an `each` again, which the kill of the latest item mostly hid here. Chains of built-ins over a
file are never spooled.

Items of built-ins alone would be cheaper to recompute. Tried on `tree.flow`, 4 GiB took 5.6 s and 59 CPU-s instead of 6.4
and 68 (two runs each). It wasn't kept, because a loss would then start every later item again. Those with an engine of
their own would have to wait for another, which costs the slowest runs more than the others gain.

## Readers that can't mark

The first rule missed a second way in which a reader comes back for old data. When an item is lost, whatever read its
first bytes goes back to its last mark. A compressor in the middle of a frame has none, and nor has an upload in the middle
of an object. So `each | gzip | write` ran all 7 started items again for one death, and an `s3://` sink ran some three
times. The history check found it once it wrote to object storage.

| Option | Result |
|---|---|
| Ask the reader for a state after its first piece, and spool if it has none | Built. It mended uploads, but a compressor's first small frame can be saved and its later ones can't. |
| Keep every such stream back to its reader's last mark | Not built: it would hold up to 4 MiB for each connection of every tree of commands, though most steps always mark. |
| Each treatment says whether it can be counted on to mark | Chosen. The items' output that goes into one of the others is kept back to that reader's last mark, and one item runs again. |

Keeping all of it, as the first version did, doubled the time of a `fold` over 3.2 GB from commands that cost nothing. With
the limit of the last mark, it takes 2.4 s against 2.2. A compressor hardly ever marks, so its input is still spooled whole:
`zstd(1)` over the same data takes 3.3 to 3.7 s and 15 to 18 CPU-s, against 2.0 s and 5 (two runs each, on a loaded machine).

Later, [fast streams between two commands](fast-links.md#spooling) stopped being spooled.
