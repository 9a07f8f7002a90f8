# followed-live-log-goes-silent

Status: fixed

- **Found by:** a model.
- **How it showed:** `offshoot logs ID --follow` follows a `live` command whose log has passed --log-limit, so that its start
  is dropped. When it reconnects, as after a restart of the service, it skips as many bytes as it has ever shown. So it hides
  the new lines, says nothing, and exits with 0.
- **Cause:** The client found its place by counting bytes, from a start that moves.
- **Fix:** With `end=true` each entry has its offset in the log, and the client skips by that.
- **Test:** `checks/cases/followed-live-log-goes-silent`.
- **Cost:** None.
