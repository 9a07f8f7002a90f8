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

## The order isn't the limit

That last guess was tried in the program itself, on 32 idle cores without LTO. Each figure is a fresh draw, and the ratio of the medians of three runs in turn with the plain program.

| The largest first, by | Time ÷ the plain program's | Engine-seconds ÷ its |
|---|---|---|
| `weight: asset => asset.size` | 1.06, 0.97, 1.02 | 1.31, 1.25, 1.20 |
| `sort_by(f => -f.size)`, where one fetch reads ahead of the `each` | 1.03, 1.00, 1.05 | 1.20, 1.17, 1.24 |

So neither the order nor a fetch that waits for its engine is the cause.

**The profile.** About 10 of the 32 cores are in use. Of the samples in Offshoot and its commands, the runtime's threads have 26%, main threads 24%, bulk connections 19%, `openssl` 14% (with the runs that make the right answer),
workers 12% and leases 4%. No function has over 4%: BLAKE3 has 3%, and so has AES. So no faster function would show.

**The roofline.** The root's link needs 192 ms for all 240 MB, and the large asset 64 ms of that. It ends in 256 ms only if it has the link to itself at first. On a fast link items take no turns, so it
shares the link with 15 others whenever it starts, and should arrive with the last of them. Its command and its way back then follow, alone. That fits both rows, but wasn't traced.

**What stands in the way.** The most urgent item would need priority on the root's link, across connections. Even then its own 311 ms are 1.21 of the floor. That wasn't built.
On the same machine `job-build-fast` took 1.39 to 1.48 of its floor, with 6 to 8 cores in use. The other `-fast` jobs weren't run.
