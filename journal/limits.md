# Holding commands to what they asked for

**Problem.** A command that asked for 100 MiB took 3 GiB, one that filled the scratch disk ended another team's run, and a job beside 32
busy loops took 7 times as long as alone. All figures below are from a debug build on 32 cores with a load of 50 to 190.

**Decision.** The guard writes cgroup files itself. The commands that asked for the same share a group with the limits, and each attempt has one
inside it. The engine stays outside, so that a command's excess neither kills it nor delays its lease.

## What a cgroup costs

Moving a process into a v2 group had been measured at 21 to 31 ms. So a command is born in it, with `CLONE_INTO_CGROUP`, and its one thread
writes itself into the `tasks` of v1. For 1,000 runs of `true` on hybrid cgroups, six times each in turn, processor time went from 4.3-4.8 s
to 5.6-6.1 s: about 1.3 ms a command. Wall time was lost in the noise: 8.0-14.7 s without, and 8.4-12.3 s with. Reusing groups was not tried.

## Cores

A one-core job beside 32 loops that asked for one core, on two cores:

| Option | Result |
|---|---|
| Quota and weight | 1.07 to 1.59 times as long as alone, in six trials |
| The same, with periods of 100, 20 and 5 ms | Wall time was 1.4 to 1.6 times its processor time with each |
| Those, and cores of its own by affinity | Means of eight: 1.04 s alone, 1.05 s beside loops, 1.01 s beside sessions. Single runs took 0.70 to 1.43 s, and the worst pair was 1.57 times |

The guess that the scheduler would gather the loops on one core was wrong: they spend their quota on both. The first trial gave 1.14, and nearly
hid that. The quota stays, since a command can widen its affinity.

## Whose shortage

A count of kills doesn't say whose limit was met. v2 has `memory.events.local`. In v1 a peak at the limit proves nothing, since cached files reach
it too, and a group is also alerted for those above it. So an empty sibling counts the alerts from above.

An engine that meets its host's shortage exits. That needs no new message, and `--attempts` bounds it. A lost attempt alone would start again
on the same engine for ever, and a drain would hold its place while it waited for another. At first all five attempts went back to the full host,
which was the emptiest. So it now comes last for a minute.

## Output after a kill

The first version looked for kills four times a second and at the end. A model found that `tool || echo fallback` in a `repeatable` or `live`
command then had `fallback` acknowledged. The engine now reads the counters between taking such output and passing it on. 3 GiB through one took
4.0-4.6 s, against 3.8-4.4 s before.

## Disk

It is measured, and on a host that runs as root each engine also gets an ext4 on a loop device. The kernel at hand has no project quotas. One for each
attempt would refuse the hard links that lay out `shared` files. A refused write leaves no trace, so the file system has the usual reserve as slack, and
measuring still gives the verdict. Its file is allocated whole: with holes, a full host would lose writes that had seemed to succeed. It has no name, and
is mounted in the engine's own namespace, so nothing is left to sweep after a kill.

## Found on the way

On Linux 6.1, a host that ran as an ordinary user panicked: rustix read `/proc/self/auxv`, which a process that isn't dumpable can't open. It now
asks the C library.
