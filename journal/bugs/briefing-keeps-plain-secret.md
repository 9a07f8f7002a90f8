# briefing-keeps-plain-secret

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The service writes a run's submitted secrets to `briefing.json` in plain text, and only the root removes
  that file. If the root can't be started, here because the submitter's workspace was cleaned while the run was queued, they
  stay in the data folder.
- **Likely cause.** crates/service/src/root/assignment.rs:118 writes the secrets to that file before every start. Only the
  root removes it (crates/run/src/briefing.rs:60), and nothing does if `spawn` fails.
- **Elsewhere.** a root that is killed before it reads the file. A served `resume` that finds "the run has already succeeded"
  returns before it takes the briefing (crates/cli/src/commands/resume.rs:38), against SEC-11 too. Every ordinary start has
  the plain file on disk for a moment.
- **Tried.** Nothing yet.
- **A fix to try.** hand the secrets over through a pipe or a memfd. At the least, remove the file whenever a root has ended
  or failed to start.
- **Test.** `checks/open-bugs/tests/briefing-keeps-plain-secret`, which is expected to fail.
