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

A file system of an engine's own takes 9/8 of `disk` + 1 GiB, and the host now reserves that. Doing so for every engine
hung pipelines of small ones, so an engine that wouldn't leave 4 GiB gets none, and reserves only its `disk`.

Room for a pool's waiting item was to be added, but a lane queues up to 16, and finished items wait too. No size covers them,
and twice the `disk` would halve every host. So a command with a `disk` has files there only during its turn.

## Measuring

Counting each inode once mends a moved file, but not one that is replaced by its copy, and a set of all inodes costs memory at
each walk. So the regular walk stays rough, and an excess is confirmed by what two more walks both find.

## A request that is refused whole

A seccomp filter passes each `fallocate` of over 1 GiB to the engine, which compares it with the free room and lets it go on. A smaller
one can only be refused below the reserve. The engine needn't make the call itself, as was feared. The figures are from a busy machine.

| Measured | Result |
|---|---|
| Any other system call, best of 200 rounds, three times | 154 to 161 ns without the filter, and 176 to 191 with it |
| A run of one command, median of 60, debug builds | 50.5 ms before, and 48.7 after |
| 20,000 large requests under a 100 Hz signal that restarts nothing, in a prototype | 18 ended with `EINTR`, where none had |
| A second listener in a command | `EBUSY`. A run inside a command goes without its own |
| An ordinary user | `EACCES`, unless `no_new_privs` is set, which stops `sudo` |

It is kept wherever the kernel allows it, since the wrong verdict was silent and those costs are loud. Tracing the call's result with
`perf_event_open` wasn't tried: it needs root too, and slows every process of the machine.

## Clocks

A service's grace follows the rule of `timeout`, but the guard counts it. Only the guard sees the processor time of a service's
orphans, without which one that prints for ever would never be killed.
