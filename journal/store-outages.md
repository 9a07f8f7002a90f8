# A store's outage costs a plain run only time

A root now first [holds still](rule-holding-still.md). What follows is for one that stops all the same.

In 200 runs under faults, eight ended only because their state's store was away for a lease. A service resumes such a run, and a plain
one had nobody to do that.

| Option | Verdict |
|---|---|
| The root freezes, and carries on in place | Dropped on paper. The root's own commands have no lease that could freeze them, each expired engine would spend an attempt, and the journal's write gives up after 30 s |
| A second root in the same process | Dropped on paper. Only a process's end stops a blocked treatment, and several statics belong to one root |
| The root becomes a `resume` at once, which waits | Dropped on paper. That has no control endpoint until it has read the record, so a `cancel` would find nothing to cancel, and the run would then go on |
| **The root stops, waits, and then becomes a `resume`** | Kept |

The waiting root keeps its control endpoint, its signals and its `--timeout`. It writes no `run_finished` if it goes on. Its successor gets the
environment from before the secrets were taken out, and what is left of the timeout. It refuses to replace any later root, since
somebody's own `resume` is likeliest just as the store returns.

It also gets the exact count of a `stdout` pipe. At first it didn't, and `run … | cat` asked for `--stdout-offset` after six outages of six that
began while it printed: the journal's last count had not reached the store.

A refusal that isn't passing, such as expired keys, ends the wait. With a lease of over 30 s a request gives up first, so a failure
beside a silent store counts as the same loss. Neither has a test.

## What still ends

- **A `once` command that was running** is lost as with any root, unless it lay dormant on a host.
- **What can be read only once:** `stdin()`, and a secret, token or `--events` that is a pipe. The rest of a pipe would pass for its start.
- **Windows** can't replace a process's program.
