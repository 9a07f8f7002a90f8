# inherited-root-parks-as-dead

Status: fixed
Class: B
Group: 17

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Other promise: a root that parks in order is counted as dead. It costs a resume, and fails the run under `--resumes 0`
- **Takes:** Plain use: a replica is restarted, as in an upgrade, while a run builds that later waits for an approval
- **Promise:** replicas.md: the others "leave each root alone for as long as it answers"; `--resumes` is for "dead roots"
- **Showed:** 3 of 3, and 6 times in two loads that killed no root
- **In 0.4.0:** Not tried
- **Cause:** A parked root writes no `endings/TERM` (`engine/src/root/live.rs`, last lines of `run`), and `custody/src/supervision/mod.rs:80` skips the folder's ending, so the heir sees `RootEnd::Silent`
- **Fix.** The heir reads the notice that the last root has posted anyway, and parks the row from that. It asks only if that root has withdrawn its address, so a take-over makes no more requests.
- **Test.** `checks/cases/inherited-root-parks-as-dead`, and `check_death` in the simulator of replicas.
