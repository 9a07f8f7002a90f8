# A run that has failed stays failed

## The problem

Three testers' cases ended alike: the tests failed, something ordinary happened, and the run tested again unasked, deployed and succeeded. A root was
killed during `finally`, the store was away during `finally`, or the cache had been away earlier. Nothing recorded that `main` had ended, and what
counted as an interruption was guessed from a flag of the whole process.

## The rule

1. **How `main` ended is journalled** with the request that it answers: before `finally` starts, and for a failure as soon as it is known to end
   the run. A root of the same request only winds up (`core/src/coordinator/standing.rs`). A service's request changes only when a person resumes
   the run. A root that returns after an outage keeps its own.
2. **A failure carries its kind** from where it happened: `s3::Error::is_outage`, then `Fault`, then `Outcome::kind`. Refusals at the start go
   through `run::Reason`. `Outcome` also lists the failed steps and the names for `--again`.

## What was chosen, and what failed

| Option | Verdict |
|---|---|
| The ending as a record of the core | No. Nothing may follow a failed commit, and only the last record can be revoked. So a sink's failure would have gone unrecorded. It is an entry of the store's own |
| Journal it only before `finally` | Not enough. The other commands take up to `--grace` to stop, and most programs have no `finally` |
| Skip `main` after a success too | No. Its steps are on record as done, and going through them is what checks the outputs. The simulator checks that no command starts |
| Ask the store afresh, in place of the flag, why a start was refused | No. A store that can be read but not written would pass |
| Rely on the journal alone | No. Tests may fail while the store is away, so the local folder tells the next root too |

That last still failed in its first trial, on both paths: [the failure waited for a key from the store](bugs/outage-hides-failure.md).

Flags that are gone: the outage's and `HAS_REFUSED`. A cancel's impatience is no longer cleared by the end of another wait, which was found by reading and has no test.
`has_lacked_room` stays, but only says which disk a failure of the kind `no_room` has met, since that may have freed the room. A timeout no longer counts as a full disk.
After one full disk, a full spool still does, and costs one more root.

## Limits

- A failure that no journal got is known only on its machine. If another replica takes the run first, or the root dies between a command's exit and the
  sync, the attempt counts as lost. `finally` hasn't been told then.
- If the journal is broken for good, `finally` runs without the note. The clean-up matters more.
- Words still decide in `graph/command/limits.rs`, `coordinator/roster.rs` and `supervisor/outlasting.rs`. None chooses whether `main` runs again.
