# Where `job-assets-fast` spends its time

**Problem.** 60 assets, each on a fresh engine at 10 Gbit/s, took 2.72 times their floor. The guess was that engines start too slowly.
It was wrong: an engine comes in 1 to 17 ms, and the one large asset takes longer than the floor by itself.

This is one draw of sizes, with a floor of 256 ms, on 32 idle cores. The large asset was the 59th. Commit 485f94c8 has the marks and the switches.

| ms | A small asset | The large one, of 80 MB | The least for that |
|---|---|---|---|
| Its turn comes at | 13 to 302 | 254 | 126, for the 158 MB before it |
| The engine comes | 1 to 17 | 13 | |
| Its file arrives | 7 to 53 | 90 | 64 |
| The command starts | 2 to 7 | 3 | |
| It runs | 8 to 18 | 96 | About the same |
| Its result has been read | 1 to 11 | 67 | 64 |
| The sink has saved that, and the root has ended | | 42 | |

So the run took 565 ms. The large asset's own 311 ms are 1.21 times the floor, even if it came first. The floor takes it to start at once, but `each` reads
its items in order. With that order, and no cost but the link and the command, this draw would take 358 ms, or 1.40 times the floor.

| One switch at a time | ms, four runs in turn |
|---|---|
| None | 606, 567, 554, 584 |
| Items never take turns | 588, 578, 548, 572 |
| A link counts as fast from 140 MB/s, not 400 | 567, 618, 576, 556 |
| The first window of a connection is 2 MiB, not 16 KiB | 575, 585, 552, 545 |
| No huge pages in an engine's first 100 ms | 606, 602, 587, 574 |
| The guard starts with its engine | 592, 589, 590, 555 |
| Four runtime threads | 581, 579, 576, 566 |
| No turns, and that window | 563, 557, 537, 540 |

None was kept. The best gains 5%, and gives up what protects slow and crowded links. To come near 1.10, `each` would have to start its largest item first,
and still give results in order. That wasn't built.
