# nearly-full-host-spends-resumes

Status: fixed
Class: B
Group: 17

- **Found by** a model.
- **How it showed.** With `--roots-on-hosts`, a host whose disk has too little room for an upload doesn't refuse the root.
  Each try costs a resume, and the run fails without having started. A replica with the same disk lets it wait.
- **Likely cause.** crates/service/src/queue/supervisor/mod.rs:297-298 turns a host's `FullDisk` into `Stopped`, which costs
  a resume. root/keeper.rs:138 refuses only when the disk is wholly full.
- **Elsewhere.** a root that fills its host's disk later. Among several hosts, such a one has the most free places, so
  `choose` (orchestrator/src/roots/places.rs:33) favours it in a busy fleet.
- **Fix.** A host with too little room to begin has refused the root. That costs no resume, and counts toward the deadline. A root that fills the disk after it has begun has died, and still costs one, since it may fill any.
- **Test.** `checks/cases/nearly-full-host-spends-resumes`.
