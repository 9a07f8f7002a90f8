# replaced-roots-command-overlaps

Status: fixed
Class: B
Group: 10

- **Found by** [a check of take-overs](../promise-check-of-take-overs.md). A command on the root itself ran beside its next attempt for up to a lease, and a woken root started one again.
- **Cause.** A successor waited only for engines, and the root's guard got a lease from now, whatever the root knew of its run.
- **Fix.** The guard's lease ends with the root's hold, and an unsure root starts nothing. A root in a bucket that has commands of its own journals
  `Entry::OwnCommands` before the first, and a successor outwaits that, unless it has the dead root's local folder. See [the rule](../rule-holding-still.md).
- **Cost.** One save before the first such command. A take-over from another folder waits a lease for such a program too.
- **Tests.** `a_roots_own_command_is_gone_before_a_successor_starts_it_again`, and the simulator's `holding_still` and `buckets`.
