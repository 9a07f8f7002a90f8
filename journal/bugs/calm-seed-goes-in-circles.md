# calm-seed-goes-in-circles

Status: open
Class: B
Group: 23
Summary: One of 2,000 fresh seeds of the simulator goes round in circles with no fault at all. It hasn't been seen on real processes.

- **Found by** a model, on d3f45d51. The program has no named pool. It is untraced, and 0.5.0 wasn't tried.
- **Test.** `offshoot-sim --seed 7701875`.
