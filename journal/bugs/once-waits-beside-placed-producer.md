# once-waits-beside-placed-producer

Status: open
Class: C
Group: 11
Summary: With no further engine to be had, a `once` command waits for the end of its piped input, even if its producer is already at work on the same engine. A producer that waits for that command's effect then never ends. 0.5.0 ran them side by side. One more place avoids it.

- **Found by** a model, in a test of the fix of [once-takes-place-unwarned](once-takes-place-unwarned.md), which caused it.
- **How it showed.** A `repeatable` producer and a `once` reader on `pool(size: 1, slots: 2)`, with `--capacity 1`. With a handshake between them the run
  reached its `--timeout`. Without one, two steps of 6 s took 12.6 s, against 6.5 s in 0.5.0.
- **Cause.** `follows_unfinished_hand_off` (crates/core/src/coordinator/room.rs) counts a hand-off that has its place as one that may yet need one.
- **A fix to try.** Put the command's path in `wire::Begun`, and pass over a hand-off that nests no other and has a running command.
- **Test.** `checks/open-bugs/tests/once-waits-beside-placed-producer`.
