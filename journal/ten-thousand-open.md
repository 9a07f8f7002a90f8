# Ten thousand open runs, with a machine lost

## The question

On ten machines, 0.4.0's hosts were overloaded by a peer's loss, and the slowest 1% of new runs took 0.87 s to their first command
([the earlier trial](ten-thousand-roots.md#ten-machines)). [Pulses](pulses.md) and [admission by room](admission-by-room.md) have come since, and
were timed only with tens of runs. One machine can't say whether they hold with 10,000 open: the roots alone need more than its cores.

- Does the slowest 1% of 50 new runs a second reach its first command in 0.25 s?
- After a host goes silent, does each of its busy runs start its next command within 15 s? And after a host is cut off, and comes back?
- Does every run then end, with the right answer?
