# unsettled-graph-passes-memory

Status: fixed

- **Found by:** a model, killing engines under random graphs of 5,000 quick commands that each gave 30 kB.
- **How it showed:** Under `--memory 64MiB` a debug build's root reached 79 and 85 MiB, and slowed down badly.
- **Cause:** Once one item had run again, unsettled items stayed open for good. A count of the heap's chunks by size showed that each took
  about 6 KiB and was charged 3. Its lists had room for four or eight cells, and a shared result had a line of readers whose map
  took 3 KiB for one member.
- **Fix:** Unsettled results are spared only while some that are wanted have yet to be made again, and only up to five eighths of the tables'
  limit. A resting item frees its spare room, and is charged for its lists and references.
- **Tests:** `unsettled_results_are_let_go_again_after_a_loss`, and `checks/soak/lost-graph.sh`.

That script has 8,000 items and six losses. These are single runs of a debug build on a very busy machine.

| With | The root's peak |
|---|---|
| Nothing | 74 MiB, and `over_limit` at item 7,075 |
| Sparing only during a recovery, and no spare room | 61 MiB |
| The true charge too | 53 MiB |

Past that share a recovery may drop what it then needs, and so redo more. The limit on remakes still ends that by name. Settling the
results instead wasn't built: the frames that could copy them are gone by then.
