# Do the tests notice a broken recovery?

## The problem

Twelve guards in the recovery code could be turned off with every test still passing. Random seeds reach such a guard
once in many thousands of runs, and a seed that did so stops doing it when the generator changes.

## Stories

A story is a program and a script of faults on the virtual clock, told through the core's public interface. Eleven of
the guards got one that failed with the guard off. The twelfth, that items agree on the streams from outside them, was
deleted: a rollback of such a stream already takes every item back, and 60,000 seeds never reached it.

## Mutants

`checks/mutants` builds all the mutants of a sample into one binary, behind a switch. One build for each would have taken hours.

Each mutant meets only the tests that reach its line, quickest first: the core's unit tests, the stories, and then CI's seeds.
It doesn't meet the tests with real processes. `--share` splits a sample among machines.

| Sample | Drawn | Caught | Change nothing | Missed | Share caught |
|---|---|---|---|---|---|
| Seed 1 | 209 of 2,002 | 146 | 22 | 41 | 78% |
| Seed 3 | 225 of 2,525 | 138 | 5 | 82 | 63% |

**The target of 90% is not met.** The first figure flatters: stories were aimed at that sample's survivors, and "changes nothing"
was judged loosely. The second sample was fresh. Half of it met only six of the tests with seeds, and one mutant that was still
running counts as missed.

The five that change nothing, judged by reading:

| Mutant | Why |
|---|---|
| `streams/reading.rs`: `to < cell.end.offset` is false | The loop's next turn ends it anyway |
| `execution/staging.rs`, line 37 | Only sinks are staged |
| `streams/repair.rs`, line 213 | Nothing tells `Again` from `Pending` |
| `execution/groups.rs`, line 178 | It adds a search that finds nothing |
| `execution/node.rs`, line 471 | It adds a review that changes nothing |

Most of the missed ones seem to cost only time, traffic or memory, which few stories measure. Three mattered more, and a model has
since seen each caught with its guard off:

| Guard | Caught by |
|---|---|
| A group doesn't take a refused commit for accepted (`execution/groups.rs`) | `stories/refused_commits.rs`. No commit was refused in 12,000 seeds, so the story misstates one. The first of that function's tests of `accepted` can still be left out unnoticed. |
| A commit from an engine that is no longer a member is dropped (`coordinator/ledger.rs`) | The same file. 12,000 seeds never reached it. |
| No commit goes below a sink's committed position (`execution/staging.rs`) | `they_do_while_engines_and_roots_die`. It reached the guard before, but the simulated storage ignored an earlier state, and now fails on one. |

A fingerprint of each seed's trace would catch most of them. It was rejected, since it fails on every change, right or wrong.

A story that fails without any mutant catches them all, so the script first runs the tests with none.
