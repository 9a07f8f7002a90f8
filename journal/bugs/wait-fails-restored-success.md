# wait-fails-restored-success

Status: fixed
Class: D
Group: 2

- **Found by** a model.
- **How it showed.** `submit --wait` had seen its run succeed, and exited with 1 after the database was restored to when the run was queued.
- **Cause.** It asked for the status again.
- **Fix.** It was fixed as [restore-fails-follower](restore-fails-follower.md), but its test was still expected to fail.
- **Test.** The case of this name.
