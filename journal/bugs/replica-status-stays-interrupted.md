# replica-status-stays-interrupted

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A replica's machine is lost just as a run succeeds. The service then has the run as `succeeded`, but its
  status says `interrupted` for good.
- **Likely cause.** crates/cli/src/commands/status/reported.rs:10-24 goes by the notice of the last root in the journal. That
  root died before it left `Ended`. The next finds that the run has succeeded, and ends without becoming the last root.
- **Elsewhere.** a cancel came as a root succeeded, just after its replica had restarted. The events had `succeeded` and then
  `cancelled`, and the client was told `cancelled`. A resume said "the run has already succeeded", and `/status` then still
  said `cancelled`.
- **Tried.** Nothing yet.
- **A fix to try.** report `succeeded` whenever the journal has the success, and have a root that only winds up look for that
  first.
- **Test.** `checks/open-bugs/tests/replica-status-stays-interrupted`, which is expected to fail.
