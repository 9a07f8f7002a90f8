# Approvals

Four runs that polled for an approval could block a hotfix. A run that waits for days must hold nothing.

**A source, not a command.** A command for the root, like the cache's, would have had events and logs for free. But a command may give
another result each time, so all that follows it belongs to its group. An answer that is written once is a file that is late.
As a source it needs no new rule of recovery, and the core knows nothing of it. The price is that `resume` can't ask again
after a rejection.

**Answers in the state, not the database.** A restore can't forget one, a plain `offshoot run` can have them, and a write that
only the first writer wins settles a race with the timeout. The database has only the time at which to look again.

**Waiting is stopping.** The root ends as it does at a shutdown, without `finally`, and an answer resumes the run. But a large, quick
build isn't worth settling, so it would be made again after it was approved. So `approval` first passes through the sink
that stores the inputs of `once` commands. The test builds 9 MB of random bytes, and compares what is deployed.

**When a run only waits.** The root asks its own status twice, two seconds apart. A source that waits for a slow server looked
just like a step that waits for the approval, so sources got a wait of their own. A command that has started and waits for
its input doesn't keep the root, or else `deploy | notify` would hold an engine for days. A `once` or `live` one does, since it can't start again.
An answer and the decision to stop take one lock, so that no command starts in between.
