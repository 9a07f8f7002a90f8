# deep-adoption-is-already-over

Status: open
Class: C
Group: 10
Summary: With a lease of 2 s, an engine that is adopted four deep within one round trip can be lost with no fault (seed 970081398).

- **Found by** a model, with the simulator.
- **Cause.** An adoption answers no ask, so its grant counts from the engine's own start. Engines that have idled for 0.9 s each
  lose that much again at every level: 2 s, 2 s, 1.07 s, and then 0.25 s, which has passed.
- **A fix to try.** An engine whose adoption is over should wait for its first renewal, and start nothing meanwhile.
- **Test.** None yet.
- **Not tried** with the rest of its group, for lack of time. [That rule](../rule-holding-still.md) doesn't touch it.
