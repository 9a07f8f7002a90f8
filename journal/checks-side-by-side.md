# The checks run side by side

`.ci/run` took 37 minutes on 32 cores, as one serial script.

## Where the time went

Measured beside other work, so the wall times are long.

| Part | Cost |
|---|---|
| The 1,873 tests | About 60 CPU-minutes, in 140 minutes of summed wall time. Most of them wait |
| Building the tests, the binary and clippy | 48 CPU-minutes |
| Building one earlier release | 22 to 27 CPU-minutes |
| A SeaweedFS server's start | 15 s, nearly idle. 17 tests paid that in turn |
| All of it | About 260 CPU-minutes, so 8 minutes is the floor |

## What was chosen

Each check is a job that starts when those that it needs have passed. Builds that no test waits for have folders of their
own, 8 jobs each, and the lowest priority.

- **One SeaweedFS for all tests** wasn't built. Its start costs waiting and not cores, the ports were already reserved, and
  about 250 lines name the bucket. Letting those tests run together saves as much, and keeps them apart.
- **nextest for all tests** would leave the README's command untested, so `cargo test` runs beside it.
- **The tests of open bugs** left the gate. Many are races, and the gate failed when too few showed.

## What failed

- With a load of 180 to 230, from other builds, four checks failed for starvation. A history run lost a healthy engine, a
  `drain` came after its engine's 5 s lease, and the storm of 3,000 and one test of saved items passed the two minutes that
  mean a hang. With a load of about 70 none did. No limit was changed: the largest tests now wait for the builds and campaigns.
- Private process and network namespaces don't part cgroups. A trial build that locked another file of a group took every
  live group on the machine for abandoned, and killed the commands of about 45 tests. That lock is therefore a format which
  all releases on a host share. And a command whose group is killed from outside still ends as a failure with status 137.
- The upgrade check had not learned that `resume` may ask for `--stdout-offset`. It did so for a run of `7c2986b`, whose file
  wasn't on record. The check now answers as a user would, only at the upgrade itself, and still compares every byte.
- Of 40 history campaigns, six at a time, two found their store dead. Their ports were chosen at random and bound seconds
  later, which makes a clash about that likely. They are now reserved, as are those of the cases.

Its stages and builds have since been replaced: see [the gate](gate.md).
