# How the run service keeps track of its runs

## The problem

The service must hold 1,500 runs with no thread or timer for each, may be killed at any moment, and must then find
roots that are no longer its children. It must never start a second root, lose an accepted run, or run a `once` step
again. Only the chosen options were built, so the others have reasons and no numbers.

## Knowing that a root lives

| Option | Verdict |
|---|---|
| Its process id in the database | There is a gap between the start and the commit, and ids are reused. |
| The lock on its control file | It is taken some time after the start, so a starting root looks dead. |
| A pidfd | It needs the id, with the same gap, and is only on Linux. |
| A locked, empty file as its standard input | Chosen. The service locks it before the process exists, and the kernel frees it when the process ends. |

A child is simply awaited. For a root that was found again, inotify reports that the file was closed. Timers that back
off to a minute cover a report that comes before the lock is free. The same watcher serves those who follow events and
logs. How the run ended is read from its last event, since only a parent gets an exit code. That event's time is stored,
so an old ending isn't taken for the next root's.

With 1,500 roots and 1,500 followers the service had 5 threads and used 3.2% and 4.0% of a core in two runs, and 2.5% and
1.7% after a restart. That includes the embedded orchestrator and the clients' reconnections. Memory stayed at 104 MB
after the runs ended, which looked like a leak. Two more waves of 1,500 left 117 MB and 118 MB, so the allocator keeps it.

## Running again or resuming

A root starts before its journal is synced, so after a power loss there may be nothing to resume. The first rule was
"no readable record, so run it again". A test that overwrote the journal of a failed run showed the flaw: a journal that
is damaged from its first byte reads as one that was never synced, and the run's steps ran again. Now the database notes
that a root has run to an ending, and after that a missing record is an error. Such damage during a run's first turn
still can't be told from a power loss.

A root that gets SIGTERM ends as `cancelled`, and a machine's shutdown sends that to all of them. So `cancelled` counts
only if the service was asked to cancel. Otherwise it is a death, and the run is resumed.

## When the service's machine is gone

Standbys, here and under "Cancels and standbys", have since been replaced by [one queue for all replicas](shared-queue.md).

A run whose state is in object storage can be resumed anywhere, but somebody has to decide to. A shared database for
the queue would add a server to run. The orchestrator keeps nothing, and must never matter to a run. So services use the
bucket that they already share: each rewrites a list of its running runs, and a standby that sees a list stay the same
claims those runs with a write that only one can make. No clocks are compared, and a wrong guess is safe, because the
run's state fences the older root. It is off by default, since a run with local paths would fail on another machine.

With two services in network namespaces, SeaweedFS, and `--take-over-after 10s`, a run of 8 objects of 100 MB was right
12 s after its service, root and data folder were destroyed (one run).

## The queue

One thread owns SQLite, and jobs that arrive during a sync share the next transaction, each in a savepoint. Under
strace, a lone submission got its answer after one fsync, and 1,000 from 50 clients took 100.

Roots are started in order, eight at a time. Behind a burst of 1,500, a new run waited up to 6.4 s. At 5 a second beside
1,500 running ones, the slowest of 100 took 589 ms from submission to success, against 224 ms alone.

## The cost to engines

The service is in the same binary as every engine.

| | Without | With |
|---|---|---|
| The binary, unstripped | 22.6 MB | 28.7 MB |
| `--version`: instructions; median processor time of 300, alternated | 1.17 M; 3.2 ms | 1.51 M; 3.4 ms |
| An idle engine: private memory; with the shared pages of the binary | 1.09 MB; 14.4 MB | 1.16 MB; 16.0 MB |

## The page

The token goes in a header from the tab's own storage, not in a cookie, so no other site can act with it. The graph has
a small layout of its own, in columns within nested boxes, since the libraries that handle nesting are large and would
have to be copied in. Its flaw is that a long connection may pass behind a step.

## `stdout` after a power loss

The last write to a run's `stdout` can come back as zeros. The first cure cut the file to the journal's offset whenever a
root was gone. That erased served output of a run that had failed meanwhile, since object storage lags behind what is
printed. Holding back the last 2 MiB instead was not built: a run that is never resumed would hide them for good. Now only
zeros past the confirmed offset are cut, and only after a root died without an ending.

## Cancels and standbys

A dead service's last roll could still list a cancelled run. Writing the roll before answering would race with the periodic
writer, so a cancel takes the heir's note instead. At first it waited out the store's retries, which made a cancel take 28
to 58 s during an outage. It now waits 3 s, and then says that it isn't confirmed.

## Sharing it

- **Uploads are parts of at most 4 MiB, named by their hash.** One streamed request would have needed its own limits on
  size and time on both sides, and would start again after any break. Parts fit the limits of every other request, and
  can be repeated like them.
- **A submitter's secret is sent if the submitter has it, and is otherwise the service's own.** A separate option would be
  plainer, but then the line that works for `run` would read another machine's variable in `submit`.
- **A place goes to the team with the fewest running runs, and then to the one that has waited longest for one.** By the
  oldest run alone, a service with one place would serve one team's hundred runs first.
- **A full disk is found by writing half a MiB**, since free space says nothing of quotas or inodes.
- **A log at its limit keeps each attempt's start and end.** Cutting it off would hide the cause of a later failure, and
  rotating it would break the offsets by which it is followed.
