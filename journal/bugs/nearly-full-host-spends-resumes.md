# nearly-full-host-spends-resumes

Status: open
Class: B
Group: 17
Summary: With `--roots-on-hosts`, a host whose disk has too little room for an upload doesn't refuse the root. Each try costs a resume, and the run fails without having started. A replica with the same disk lets it wait.

- **Found by** a model.
- **How it showed.** With `--roots-on-hosts`, a host whose disk has too little room for an upload doesn't refuse the root.
  Each try costs a resume, and the run fails without having started. A replica with the same disk lets it wait.
- **Likely cause.** crates/service/src/queue/supervisor/mod.rs:297-298 turns a host's `FullDisk` into `Stopped`, which costs
  a resume. root/keeper.rs:138 refuses only when the disk is wholly full.
- **Elsewhere.** a root that fills its host's disk later. Among several hosts, such a one has the most free places, so
  `choose` (orchestrator/src/roots/places.rs:33) favours it in a busy fleet.
- **Tried.** Nothing yet.
- **A fix to try.** treat it as `Retry` with a pause, and pass that host over.
- **Test.** `checks/open-bugs/tests/nearly-full-host-spends-resumes`, which is expected to fail.
