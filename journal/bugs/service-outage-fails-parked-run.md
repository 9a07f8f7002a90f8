# service-outage-fails-parked-run

Status: open
Class: B
Group: 17
Summary: A run waits for an engine without a root. The service is then down for a while, during which the fleet becomes idle. That counts toward the run's --deadline, so it ends as `no_engine` on an idle fleet, while runs that had kept their roots have carried on.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Other promise: `no_engine` on an idle fleet
- **Takes:** An ordinary fault: the service is down past a waiting run's `--deadline`, and engines take over 2 s to start
- **Promise:** restoring.md: "Runs carry on" when the service is stopped; promise 4. A run that has kept its root gets its engine
- **Showed:** 3 of 3
- **In 0.4.0:** No: it doesn't park
- **Cause:** `queue/lines.rs:47` counts the outage, in which nobody reported the line, and `fleet/src/broker/parking.rs:10` then allows 2 s
- **Fix to try:** Don't count time in which no line was reported, and let an engine that is starting arrive
- **Test.** `checks/open-bugs/tests/service-outage-fails-parked-run`.
