# stormy-seed-goes-in-circles

Status: open
Class: B
Group: 23
Summary: One of 10,300 fresh seeds of the simulator goes round in circles after faults. It hasn't been seen on real processes.

- **Found by** a model, and seen again by another on 16266769. It failed before [the changes to slots and drains](../slots-and-drains.md) too.
- **How it showed.** The calm run succeeds. The stormy one has partitions, lost commands, hand-offs and lost pages. The two start 27 commands, and start them again 229 times.
- **Cause.** Untraced, and 0.5.0 wasn't tried. [calm-seed-goes-in-circles](calm-seed-goes-in-circles.md) has the same verdict.
- **Test.** `offshoot-sim --seed 6102209`.
