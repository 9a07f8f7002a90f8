# kube-stalled-connection-kept

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A balancer before the API server loses the server behind one connection, and serves new ones well. The
  orchestrator keeps sending every call over the stalled HTTP/2 connection, so no run gets an engine.
- **Likely cause.** crates/orchestrator/src/backend/kubernetes/api.rs:26-28 shares one HTTP/2 connection with no pings, and a
  request's time-out doesn't drop it.
- **Elsewhere.** the webhook's client, crates/service/src/queue/webhook.rs:41-43 (read).
- **Tried.** Nothing yet.
- **A fix to try.** set `http2_keep_alive_interval` and its time-out.
- **Test.** `checks/open-bugs/tests/kube-stalled-connection-kept`, which is expected to fail.
