# Priorities and groups

Of two deployments of one branch, the older could end up live. "One at a time, oldest first" is a condition on the claim. Every
other way for an older run to act after a newer needed its own answer.

| Way | Answer |
|---|---|
| It fails, the next goes live, and it is resumed | A run that starts marks all older ones as superseded. The mark is on the older row, since the newer may expire first. |
| Its state is taken over under a new id | Refused at the same service. |
| Its root is dead when it is cancelled, and its engine works on for a lease | Below. |
| A restore forgets the newer run, and has the older as queued | Replicas note a group's latest run in the bucket, for two or three more requests at each start. |

## When a run is really over

A run without `finally` ended as soon as its root was known to be dead. One option was to hold the group for a lease and a grace
period after any ending but success. That is 15 s by default, on every `--supersede`. But `finally` already starts only once
every command is gone, and waits for a lease only if an engine or a root is silent. So a run in a group is given an empty
`finally`. The fixed wait remains for a run whose last root couldn't do even that.

Nothing stops a command that wakes with its paused machine before its guard does. Only the target could refuse it.

## Priority for engines

Putting the priority first in a run's seniority is one line. But seniority also decides which of two teams' stuck runs gives way,
so a team could have won every time by asking for a high number. Instead a team's runs swap seniorities among themselves. What
other teams see is the same set.

A run doesn't inherit the priority of a later one in its group. A hotfix that is to pass its group can supersede it.
