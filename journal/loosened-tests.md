# Tests that were loosened between `e4f34fd` and `7c2986b`

A model that hadn't written the changes read each, and judged it.

| Change | Verdict |
|---|---|
| `a3fea61` deleted the story `at_full_capacity_a_frozen_readers_replacement_takes_its_place_and_not_its_producers` | Its message gives no reason, and the story passes. It is back. |
| `3c21684`, the settling story | The old one was wrong: the simulator doesn't resume a run that has failed, so it can't pass. The new one checks the copy, but not that a `resume` uses it. |
| `8bc6531` and `9225379`, the HLS fault test | The second restored the kill with pieces on their way. That variant no longer says exactly which steps restart, since it depends on how far the encoders are. Every frame is still checked. |
| `4f8c688`, a fault needn't cost a byte | As strict. It asks for a lost engine instead, and the upper limit is the same. |
| `a0af0e7`, the history check allows a duplicate's race | Narrow: only with `duplicate`, and two attempts that overlap. Its self-test has two cases that must still fail. |
| `bee4763`, an unnamed pool may use more engines in all | It follows the manual, which promises a number at once. That is now checked. |
| `8de6d62`, `survives` for `live` output that outgrows the spool | It follows the manual, and applies only to programs with that trait. The self-test keeps the other case failing. |
| `2ba42e8`, the meaning check allows commands that start on output which is taken back | It excuses a bug: [starts-on-output-taken-back](bugs/starts-on-output-taken-back.md). |
| The straggler stories and the tests of compression | No assertion was dropped. Those of compression follow its new levels. |

## Since `7c2986b`

`8650b4f` had the simulator compile without any lint, since one new lint refuses many of its programs: they save what a `try`
gives and never read its `ok`. Every other lint refuses a program there again, as all did in `7c2986b`, and the programs
for real commands must pass that one too. Adding `if t.ok {}` to the rest would have changed what every seed and story runs,
and left untested a graph that stored runs still have.

## Older cases that 0.4.0 breaks on purpose

Each passed with only this change.

- `backlog-starves-other-team`, `key-shared-across-teams` and `neighbour-fills-disk-ends-run` need `--teams-trust-each-other`.
- `give-back-overlaps-frozen-engine` needs `> /dev/null` on its background loop, which otherwise holds a `stdout` that is read.

## For slow machines, since `643b0154`

A model that hadn't written the changes checked each. The reasons for them are in [slow-machines](slow-machines.md).

| Test | Verdict | Evidence |
|---|---|---|
| The patience of `runs` | **Weaker:** a run that computes up to ten times as long passes. A hang or a spin still fails. | A sleeping root failed after 242 s, since the test's own `status` calls count as work, and a spinning one after 1,201 s. A spin in many tests ends only at the job's hour, so the gate may be cut off before it names them. |
| `no_hang` in the history check | Weaker in the same way. Its side runs get a flat 900 s, in place of 90. | A sleeping root broke `no_hang` after 20 s in 3 seeds, and other checks in 4. An eighth, in a side run, was stopped by hand after 600 s. |
| `short_stops_of_every_engine…` | As strict | It failed 4 of 4 runs without vouches, and passed with them. |
| `writes_and_syncs_slower…` | Stricter | Both forms fail with a sync under the lock of leases, in a root or in a child. Only the new one fails if renewals wait for a spool's write. |
| `tree_uses_80_engines`, now two | As strict about the pools' sizes. Nothing checks now that they fill under mere load, or keep busy engines with the default `idle`. | Pools that are one short, and pools that pass their size, fail `…if_its_leaves_are_slow`. |
| `saved_items_*`, in memory | As strict for these plants. No slow sync holds items up in them now. | A leak of 3 KiB an item fails the larger one. Two other plants [pass, also on a disk](bugs/saved-items-tests-miss-their-subject.md). |
| `faults::system_calls` | Slightly weaker: an engine may take 60 s to come, in place of 5. Outputs and causes are checked as before. | Reading |
| `a_storm_fed_by_one_big_stream…` | As strict. The producer has longer to run ahead. | Reading |
| `a_duplicate_overtakes_a_straggler…` | As strict. Only a duplicate ends it. | Reading |
| Commands' timeouts and leftovers | As strict. The waits that must not count are still three timeouts long. | Reading |
| `a_script_is_strict…` | As strict for scripts. A daemon that keeps its pipe is left to the unit tests of `leftovers.rs`. | Reading |
| Snapshots and kept objects, with `--grace 1h` | As strict about what is stored. An engine that sat out its grace would now fail them. | Reading |
| The cases' set-ups of 150 s, and limit of 900 s | As strict. No verdict was found that rests on the old limits. | A search for times between the old and the new |

## Between `3291e3fe` and `643b0154`

| Change | Verdict |
|---|---|
| `cff72747`: only some simulated roots park | No loss: with every root allowed to, none of 2,000 plain seeds parked. The gate's 200 with `--crowds` park 30 times, which is thin. Parking with unsaved work failed none of them, and 8 of 2,000. So `.ci/full` now has 10,000. |
| The pinned digest in `basis.rs` | It can't touch a run of 0.4.0. Only commands with checkpoints have a basis, and such a stored run is refused by name, unchanged, and then finished by 0.4.0. |
| `1d576965`: redone work is bounded only with ample memory | It narrows a check that was 7 minutes old, and the manual said so. It is wider than needed: the bound also held in seeds 0 to 1,999 with little memory included. The gate's seeds spare 576 commands, where 200 are asked for. |
| The page's tests | As strict, by reading. They confirm each cancel, and two assertions are new. |

## Fixes that had no second tester

On an optimised build of `d3506f69`, with MinIO and PostgreSQL.

| Fix | Result |
|---|---|
| `47c7a262`, a root's own commands | Held in 4 of 4 runs whose host was cut off, 2 of them with the root frozen too. The gaps were 5.7 to 7.8 s. A run with no engine [overlapped, as is known](bugs/replaced-roots-command-overlaps.md). |
| `dc8195f7`, a fence behind a save | Held for late answers. [**Broken** if none comes.](bugs/removed-save-hides-fence.md) |
| Steady hosts | Roots filled the steady host first. Engines did until it had one for each core, and then went to the idle spot host, though it had places left. `prefer` and `tags` were followed. |
| A stored chain on a named pool | Chains of 4 and 6 were refused by name, with the state unchanged, and 0.4.0 finished them. One of 3 resumed rightly. So did 4 and 6 dependent steps that are no chain, as `{ sh(…) \| text() } on p`. |
