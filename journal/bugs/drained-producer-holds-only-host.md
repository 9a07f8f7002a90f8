# drained-producer-holds-only-host

Status: fixed
Class: B
Group: 18

- **Found by** a model, in 3 of 3 runs, and once each with a pool and with a `once` producer. A killed agent passes, and so does a producer whose output is in `keep` files.
- **Promise.** ORCH-1 and UPG-6, and docs/operating.md: "Runs carry on through a restart of any of them". It is a form of `host-restart-starves-run`, and needs no nesting.
- **Cause.** The producer is held back by readers that wait for the host, and the host waits for the producer's engine, which waits for a replacement. That fix gives back only an engine that itself waits for children: it sends `ToRoot::Leaving` only if `!self.wants.is_empty()` (crates/core/src/placement/leasing.rs), and `leaving` (crates/fleet/src/broker/scarcity.rs) asks the same. After SIGUSR1 even the nested program of that bug ends so (4 of 4). The producer was also started again once, probably on an engine that had been asked for ahead on the same leaving host.
- **Fix.** A leaving engine that stands still, with no successor coming, gives its work back if the run waits in vain for any engine.
- **Test.** `checks/cases/drained-producer-holds-only-host`.
