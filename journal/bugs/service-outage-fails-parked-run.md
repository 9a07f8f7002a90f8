# service-outage-fails-parked-run

Status: fixed
Class: B
Group: 17

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Other promise: `no_engine` on an idle fleet
- **Takes:** An ordinary fault: the service is down past a waiting run's `--deadline`, and engines take over 2 s to start
- **Promise:** restoring.md: "Runs carry on" when the service is stopped; promise 4. A run that has kept its root gets its engine
- **Showed:** 3 of 3
- **In 0.4.0:** No: it doesn't park
- **Cause:** `queue/lines.rs:47` counts the outage, in which nobody reported the line, and `fleet/src/broker/parking.rs:10` then allows 2 s
- **Fix.** Replicas note each second that they look after the lines, and a gap beyond 5 s is added to every deadline. An engine that is granted to a root which came back at its deadline gets time to start.
- **Test.** `an_outage_of_the_service_costs_no_deadline`, in `crates/service`, and `a_root_that_comes_back_at_the_deadline_ends_at_once_unless_there_is_room`, in `crates/fleet`.
