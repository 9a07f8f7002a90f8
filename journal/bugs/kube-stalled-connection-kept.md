# kube-stalled-connection-kept

Status: fixed

- **Found by** a model.
- **How it showed.** A balancer before the API server loses the server behind one connection, and serves new ones well. The
  orchestrator keeps sending every call over the stalled HTTP/2 connection, so no run gets an engine.
- **Cause.** All calls shared one HTTP/2 connection with no pings, and a time-out didn't drop it.
- **Fix.** It is pinged after 10 s of silence, and dropped after 10 s more. The webhook's client, which had the same mistake,
  keeps no connections.
- **Test.** `checks/cases/kube-stalled-connection-kept`.
- **Cost.** A new connection for each call of the webhook.
