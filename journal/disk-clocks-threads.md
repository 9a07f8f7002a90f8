# Disk, clocks and threads

## Refused threads

Tokio panics at a refused thread unless it has one for blocking jobs. If it has, the job is queued and nothing asks again.
That gave three aborts and hangs.

| Option | Why, or why not |
|---|---|
| One helper for our 30 blocking calls | It misses the libraries' own, such as each look-up of a name. |
| A job every few seconds, which keeps a thread | A pause of the process outlasts it, and thousands of idle roots would wake. |
| **One function starts every runtime** | Chosen. Where threads retire, it holds one for good. It counts the threads that were asked for and didn't start, and asks again until the queue is empty. An idle runtime never wakes. |

It costs a thread in an agent, an orchestrator, a service, a served root and any process that uses a bucket.

## What a host reserves

A file system of an engine's own takes 9/8 of `disk` + 1 GiB, and the host now reserves that. If that is more than the host
offers at all, the engine gets none, so whatever fitted alone still does.

Room for a pool's waiting item was to be added, but a lane queues up to 16, and finished items wait too. No size covers them,
and twice the `disk` would halve every host. So a command with a `disk` has files there only during its turn.

## Measuring

Counting each inode once mends a moved file, but not one that is replaced by its copy, and a set of all inodes costs memory at
each walk. So the regular walk stays rough, and an excess is confirmed by what two more walks both find.
