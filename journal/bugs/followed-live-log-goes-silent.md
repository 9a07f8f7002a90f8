# followed-live-log-goes-silent

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** `offshoot logs ID --follow` follows a `live` command whose log has passed --log-limit, so that its start
  is dropped. When it reconnects, as after a restart of the service, it skips as many bytes as it has ever shown. So it hides
  the new lines, says nothing, and exits with 0.
- **Likely cause.** crates/service/src/client/logs.rs:39,52 finds its place by skipping, for each attempt, as many bytes as
  it has shown. But the new answer starts after the dropped part.
- **Elsewhere.** a replica's lost machine takes the last lines of a log, so a follower that had seen them would skip as many
  new bytes of a thawed attempt. `stderr` and events have offsets that don't change.
- **Tried.** Nothing yet.
- **A fix to try.** give each line its offset in the log, and let the request start from one.
- **Test.** `checks/open-bugs/tests/followed-live-log-goes-silent`, which is expected to fail.
