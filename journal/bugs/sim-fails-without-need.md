# sim-fails-without-need

Status: open
Class: B
Group: 23
Summary: A few simulator seeds in 100,000 loop or fail without need, with scarce engines, a very small spool or a disk that loses many pages.

Found by a model, with the simulator. The recorded seed, 201013782, now passes.

**Tried.** Fresh seeds, in rounds of 10,000 at sizes 40, 15 and 6, on four builds as the fixes went in:

| Build | Seeds | Of size 15 or 40 | Failed |
|---|---|---|---|
| Before the fixes | 190,000 | 130,000 | 22 |
| The first six | 150,000 | 100,000 | 21 |
| The next five | 150,000 | 100,000 | 2 |
| With the mended overlap | 60,000 | 40,000 | 3 |

The second build had a new hang, from the admission of large values, which the third mends. The causes that were found have
files of their own, such as [taken-in-output-gets-half-spool](taken-in-output-gets-half-spool.md) and
[aborted-guest-lets-held-command-start](aborted-guest-lets-held-command-start.md). Any change to the messages changes what a
seed does, so a seed that passes later isn't proof that its cause is gone. A million seeds on one build haven't been run.

**What is left.** Where every new engine loses pages, nested steps are redone about four times as often at each level, and
pass the simulator's limit of steps (5007171; 311267037 at size 6). Linked items with a spool of 625 bytes revive one another
for ever, and should end as `over_limit` (311226070 at size 15). One calm run redid 195 bytes (311241041).

Of the last build's three, one was a hang that the fix of [running-once-takes-last-place](running-once-takes-last-place.md)
brought: a command that had been put off, and was then lost, waited for its input again. It is mended, with the test
`a_once_command_that_is_lost_does_not_wait_for_its_input`. The others weren't traced. With lost pages, 311490020 at size 15 ends as `over_limit`. With a failing disk, 311511120 passes the limit
of steps.

Of 3,000 random programs on real processes with scarce engines, 2,974 gave the right output. The other 26 all had a spool of
4 or 32 MiB. Of those, 23 ended as `over_limit`, and weren't checked one by one for whether that was needed. Three passed the
limit of 45 s: given longer, two succeeded in about 60 s and one ended as `over_limit`. An earlier 1,500 had shown
[given-back-engine-takes-results](given-back-engine-takes-results.md).

**Later rounds.** At size 40, 6 of 100,000 seeds failed before the next fixes, 3 of 100,000 half-way through them, and 4 of 150,000
after them. Of the last, 720048255 ends as `diverged`, 720072183 as `over_limit` and 720131958 goes round in circles. They haven't been
traced. The first matters most, since [stale-sink-taken-for-settled](stale-sink-taken-for-settled.md) showed in the same way.
On `85e6afdd`, 4 of 288,000 failed, also untraced: 743301559 (circles) and 744310146 (a hang) at size 15, and 741809733 (a hang) and
742803540 (over a minute, perhaps a spin) at size 40.

**Traced since.** 720048255 was [finished-call-runs-command-again](finished-call-runs-command-again.md), and 744310146 was
[replaced-value-taken-for-settled](replaced-value-taken-for-settled.md). Fresh seeds showed
[rollback-cuts-item](rollback-cuts-item.md) and [ended-command-awaited-for-ever](ended-command-awaited-for-ever.md). In 800238403
at size 6, a step of an item is moved when the spool is too small for the item's file. The item starts again to read that, which
stops its `once` command.

In 800186317, with three places, a `lines` whose readers have stopped is given back while it waits for the end of an `each`. Its
next attempt needs data that the `each` no longer has, so all of those items run again, and the same happens. 720131958,
743301559 and 800029794 go round in circles while 12% to 26% of the spooled pages are lost. In 800504289 at size 15, an
engine that has finished holds 12 bytes that its parent never takes, so it keeps a place, and the run waits past its deadline. No fix
of these was built.

**Test.** `open_bug_an_item_that_is_read_again_stops_its_once_command`, in `crates/sim/tests/stories/waste.rs`, is expected to panic.

**In 0.5.0.** Five of 100,000 fresh seeds failed before these fixes, and 4 of another 100,000 after them. Each known seed was replayed:

| Seed | What it shows |
|---|---|
| 961018823 | [short-end-drops-retained-output](short-end-drops-retained-output.md), fixed |
| 977020061 | [pool-replaces-abandoned-engine](pool-replaces-abandoned-engine.md), fixed |
| 800504289 | [recalled-chunk-waits-for-memory](recalled-chunk-waits-for-memory.md), fixed |
| 311267037, 743301559, 720131958, 92106214, 800029794, 971065831, 971092438 | [lost-pages-cost-no-attempt](lost-pages-cost-no-attempt.md) |
| 970081398 | [deep-adoption-is-already-over](deep-adoption-is-already-over.md) |
| 800186317, 800238403 | As above. Both still fail. |
| 720072183 | With one place, 524 bytes must wait in a spool of 493. `over_limit` looks right, but the checker wants to see the spool overfull. |
| 970024359 | Linked items are remade without end, with a spool of 64 bytes and 31% of writes refused. It should end as `over_limit`. |
| 971087956 | Circles with a spool of 89 bytes, also once pages are no longer lost. Not traced further. |
| 971076914 | [tiny-spool-hangs-after-rewind](tiny-spool-hangs-after-rewind.md), fixed |
| 970051993 | A retry moves to another engine of its pool, where a running command gives way to it and so runs twice. |
| 970099842 | A retry takes back the output of an `each` with no items, and so restarts the command that reads it. |

Seed 880259 takes over a minute of processor time: a recursion around an `each` on a named pool of one slot. Whether it would end is not known.
