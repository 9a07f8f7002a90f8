# One rule for `--reuse`

## The problem

`--reuse` had 23 bug notes, most of them wrong answers. It [worked out](cache.md) what a result had followed from the program's
wiring, the names of steps and the order in which the root heard of them. Each new way of waiting needed one more rule. The last two
were [items cut from a command](bugs/reuse-keeps-items-of-rerun-step.md) and [an item with a new number](bugs/reuse-borrows-replaced-item.md).

Recovery has no such trouble, since what a step rests on travels with its data, as a stamp.

## The rule

A result stands if its command, its inputs and the attempts that it waited for are the same, and its step hasn't started since. A hit
plays the part of the old attempt, so what follows it sees no difference.

## What carries it

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Widen recovery's stamps, and compare those | They stop where no loss can reach: at a stored output, a sink and a `repeatable` command. With `--keep-going`, every output that feeds a command is stored, so there would be none in the main case |
| The same, with stamps on deterministic connections too | Those must replay with equal positions. A `repeatable` command's second attempt would then end the run, and so would resuming a journal from before the change |
| A flag for "ran again in this run" | It misses a step that is now left out, a new `after:`, and a pass that followed a discarded attempt |
| The root derives it from what it hears | That is the old design. Word from different engines comes in any order |
| **A provenance beside the stamp, which recovery never compares** | Kept |

A provenance is a hash of 63 bits. An attempt draws its own from its engine's random nonce. It is in each position, so it gets through
hand-offs, checkpoints, settled copies and `resume` by the ways that were there. Recovery's stamps and keys are as they were, so old
journals need no migration.

A run with `--reuse` or `--keep-going` has other steps than one without, and both must come to the same value. So a step with one source
passes its provenance on unchanged, and the planner marks the steps that it puts around a command as *relays*, which add nothing.
An `each` derives its own from its items, in order, with the commands in them whose output nobody reads. It keeps that in its checkpoints.

A connection has one provenance for all of its data so far. One for each item would be exact, but the places where it changes would have
to be in every checkpoint, which then grows with the run. So a reader that is behind may be charged with later items. That can cost it a
match, and never gives it a wrong one, since those attempts did come before it.

## No later attempt

The first idea was to follow the line of runs, and to refuse a result if a later run had started any item of its step. That misses a
step that is renamed and then renamed back. It also rests on a note of the start, which a killed root may not have written. So a run
notes each result that it takes, as if it had made it, and only the run that `--reuse` names is asked.

Within one run, a start takes its step's note back. A root that is killed just as a finished command starts a second time may not have
noted it, so results stand only [if every root since has ended its notes](bugs/reuse-trusts-killed-root.md).

## What it costs

- A reader runs again with its command even if the bytes are the same. So nothing is reused behind a command with no input.
- A result that the last run didn't get to is lost.
- A position takes 8 bytes more in memory, and up to 13 more in a message or the journal. Speed not measured.
