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

Sample 1 drew 215 of 2,002 at commit d6d6c67, and 209 compile. They met the stories and CI's 2,000 seeds, but not the tests
with real processes.

| | Mutants |
|---|---|
| Caught by a story's failure | 132 |
| Caught by a story that never ends | 5 |
| Caught only by the seeds | 9 |
| Missed, but judged by hand to change nothing that matters | 22 |
| Missed | 41 |

So 146 of 187 are caught, or 78%. **The target of 90% is not met.** With the first 50 stories, about 113 were caught. The
later stories were aimed at this sample's survivors, so a fresh sample will probably do worse.

Most of the missed ones are in `streams/reading.rs`, `execution/groups.rs`, `execution/each/joining.rs` and
`execution/recovery.rs`. Many change nothing in the tallies of 2,000 seeds, so each is either redundant or needs a rare order
of events. Some need what a script can't say yet: a machine on which commands fail, or a repeatable command that fails
sooner on its second attempt.

A story that fails without any mutant catches them all, so the script first runs the tests with none.
