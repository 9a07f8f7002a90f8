# old-root-ignores-new-isolation

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A service is restarted with --isolate, or with an --allow withdrawn. It adopts running roots as they
  are, so they go on starting new commands as root with no sandbox, and new sinks in the withdrawn folder.
- **Likely cause.** confinement comes once, in the briefing (crates/run/src/briefing.rs, `confine`). `adopt`
  (crates/service/src/queue/supervisor/mod.rs) never compares it with the service's.
- **Tried.** Nothing yet.
- **A fix to try.** note each root's confinement in its folder, and replace an adopted root whose confinement is wider, with
  its engines, dormant ones included. Do the same where replicas inherit an answering root (not tried).
- **Test.** `checks/open-bugs/tests/old-root-ignores-new-isolation`, which is expected to fail.
