# standby-rerun-seen-again

Status: open
Class: B
Group: 7
Summary: The fixed `standby-reruns-ended-run` showed once more, at a load over 150.

- **Found by** a model.
- **Cause.** Untraced. It hasn't been tried again.
- **A fix to try.** Repeat its test under a planted load, and keep the replicas' logs.
- **Test.** None yet.
