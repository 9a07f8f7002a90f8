# The search for abandoned cgroups

Each run ends by looking for groups whose guard has died. It opened every engine's group in each hierarchy, and tried its lock.
With the search hidden from the roots, [the peak](the-peak.md)'s runs had ended in about 33 ms in place of 150.

**A guard now also locks one byte of the folder above its group,** at the group's inode number. A search lists that folder, asks about each
byte, and opens only the groups that nobody answers for. So it removes exactly what it did, and an earlier release's groups are tried as before.

| A model in C of each search, in turns, 113 times: about 390 groups, at a load of 290 on 32 cores | Median, ms | Slowest tenth | Mean |
|---|---|---|---|
| Opening each | 4.6 | 30 | 14 |
| Asking about its byte | 0.9 | 1.5 | 3.3 |

Two fleets then ran `bench peak-load` at once with a debug build, at a load of 230 to 290. The median run ended 98 ms after its last command, and 73 with
the search hidden. Their medians were 1.18 and 1.25 times the floor. There is no figure from a quiet machine.

| Option, not built | Why not |
|---|---|
| Search only after a loss, and in hosts now and then | A run would no longer clear up after another that was killed whole. |
| Search beside the run's work, from its start | It misses what is abandoned meanwhile, and costs the same. |
| Skip it while another run searches | It misses what that one has passed. |

The kernel keeps a file's locks in a list, so the asking grows with the square of the engines. By estimate it meets the old cost at about 4,000 on a machine.

## A wrong guess

In one comparison runs took 19 to 26 s to end, and 0.3 s with the search hidden. That was put down to the opening. But in another the old and the new search both took about
2 s. Each time, tests nearby were killing frozen commands' guards in other process namespaces. The likely cause is [a second for each group that can't be emptied](bugs/stuck-cgroup-delays-every-run.md).
