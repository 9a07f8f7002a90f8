# sluggish-store-loses-every-engine

Status: open
Class: B
Group: 10
Summary: A store answers every request, but takes 2 s over each, a fifth of the lease. The root's check of its ownership then takes three requests in a row, and counts from before the first, so it has no lease to grant for part of every round. It loses its engine, asks for others that expire at once, and may fail by --attempts. 0.4.0 loses no engine at this delay.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Runs fail by `--attempts`: 17 of 30, with 1,740 engines lost
- **Takes:** A store that answers every request in 2 s, with the default lease of 10. At 1.5 s engines are lost, and at 1 s none. No overload: one run is enough
- **Promise:** CORE-14; docs/storage.md stops a root only if it "can't reach the store for a lease"
- **Showed:** 6 of 6, with replicas, roots on hosts, or one service with a bucket (fewer there). The case: 2 of 2
- **0.4.0:** **No: a regression.** It passes the case
- **Cause:** By reading: `make_sure` (`engine/src/root/ownership.rs:125`) is a pulse and then two or more reads in a row (`state/src/mirror.rs:365`). The lease counts from before the pulse, and rounds don't overlap, so two rounds must fit in one lease. `root-without-lease-spends-attempts` then burns engines, though here no look goes unanswered
- **Fix to try:** Start the next round before this one ends, make the two reads together, and ask for no engine without a lease
- **Test.** `checks/open-bugs/tests/sluggish-store-loses-every-engine`.
