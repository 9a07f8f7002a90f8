# restored-queue-deploys-old-run

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The data folder is backed up while a group's run is queued. That run and a newer one both deploy. After
  a restore, the older one runs again, and puts its version over the newer.
- **Likely cause.** (read) crates/service/src/queue/supervisor/group.rs:27 keeps a group's latest run outside the database
  only where the state is shared. A copy that is recognised holds back only `once` and `live` commands.
- **Elsewhere.** `restore-reverses-group`. Not tried: a run with no group, and a `resume` by hand.
- **Tried.** Nothing yet.
- **A fix to try.** in a recognised copy, hold each grouped run from before it until someone resumes it. A snapshot's
  rollback leaves no trace, so that can't be mended without a witness outside the folder.
- **Test.** `checks/open-bugs/tests/restored-queue-deploys-old-run`, which is expected to fail.
