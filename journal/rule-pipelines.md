# The rule for pipelines

**Problem.** Testers found 31 bugs in 0.5.0's [pipelines](pushes-to-statuses.md). Most had one of three causes. Something was noted as seen
without its run. `base` followed from whichever run happened to be open. And each run sent its own statuses, with no knowledge of the others
at its commit.

**Rule.** What should be is a function of the forge's present state and the stored runs, and the service only closes the difference.

| Part of `crates/pipelines` | Job |
|---|---|
| `view` | From heads, a listing and the open pull requests to the next step for a ref. No I/O |
| `starts` | Takes a view and carries out the step, through a `World` that is the service or the simulator |
| `board` | From what all runs say of a commit, and what the forge has taken, to the next request. No I/O |

## Decisions

Only the chosen designs were built. The others were ruled out by the case that is named with each.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the last success is kept | In the ref's head, set in the transaction that ends the run | A search of the runs: they expire, and a large repository with no `base` can't be built |
| A listed branch's first `base` | The commit that it had when the pipeline began | None: with over 4 MB of paths no run could ever succeed, so there would never be one |
| `changed` | What differs from `base` or from any commit built since | From `base` alone: A passes, B deploys a part and fails, C reverts that part, and nothing deploys it again. 0.5.0 got that right |
| A restore of the replicas' database | A receipt in the bucket for each start, and a run's id that follows from it | A key of ref and commit: it can't tell a rollback from a restore. One note for each ref: a replica that loses the race would write over the winner's |
| Whether a pull request is closed | The list of open ones says where to look, and the forge is then asked about that one | The list alone: its pages shift, so a failed one could seem closed, and turn its commit green |
| What was sent | Stored, and marked as unknown before each request | In memory: each restart or refusal then sends all again, which a rate limit never lets end |
| A request with no answer | Its slot is sent again after 2 s, a minute and a quarter of an hour | Once, after 2 s: a proxy can hold it for longer. No number of tries is a proof |
| A clock that goes back | The schedule's note follows it, and a branch skips only the very time that it last had | Starting afresh beyond some hours: a threshold |

## What the simulator found

It has lost, repeated and reordered hooks, force-pushes, reused names, new targets, refusals, late requests, any number of replicas that stand still or
die, a wrong clock and restores. CI runs 600 seeds in about 2 s of processor time, and 60,000 passed. It found two bugs in the new code:

- Seed 14,020: a forgotten run that never began had superseded the head's run, and the branch was then pushed back. Now that tip is built again.
- Seed 229: the fix for that built a tip twice, since a stale receipt stayed ahead of the head. Now a start passes every receipt.

Thirteen changes that each take a part of the rule away were tried on it. It found eleven, all within 120 seeds. It missed a schedule with a group of
its own, until it checked the order in which runs begin. It can't see the guard against overlapping senders, which the later tries cover, so that has a unit test.

It doesn't check statuses after a restore, and a restore ends every replica's work in it. It has no Git, SQL or pauses that a forge asks for.

## Costs

- Each poll reads all of a pipeline's heads, and lists its open pull requests. GitHub doesn't count a page that hasn't changed, if there is a token.
- Statuses go one at a time for each login, with two writes to the database each.
- From the hook to the first status took 0.64 s on a debug build, against 0.56 s on 0.5.0's release build. That is one run of `push-quick`, on a busy machine.
