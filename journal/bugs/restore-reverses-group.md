# restore-reverses-group

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A restored database forgets two deployments of one group, of which the older had begun. Their jobs bring
  them back by their keys, the newer one first. The older then carries on after the newer, and deploys the old version over
  the new.
- **Likely cause.** crates/service/src/queue/supervisor/group.rs:31 orders runs by `submitted_at`. A run that its key brings
  back gets a new one (crates/service/src/queue/rows.rs:259), so it counts as the group's newest.
- **Elsewhere.** with `--supersede`, the older run would cancel the newer as it comes back.
- **Tried.** Nothing yet.
- **A fix to try.** keep the first time of acceptance in the key's note in the bucket, and give it back with the id.
- **Test.** `checks/open-bugs/tests/restore-reverses-group`, which is expected to fail.
