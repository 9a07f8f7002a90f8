# ready-takes-other-items-service

Status: fixed

- **Found by** a model.
- **How it showed.** Two items test two builds, each with a service on the same port. The second's `ready` and its test reach the
  first's server, before its own has got as far as the port. The broken build passes, and the run exits with 0.
- **Cause.** Any pass of `ready` counted.
- **Fix.** A pass doesn't count while the service listens nowhere and a rival does: another attempt's copy of the same service, or
  an earlier server or other service on a port that `ready` names. Services find each other by abstract socket names. A lock on
  the `ready` would have made items with `ready: true` wait for one another. What is left is
  [ready-takes-unnamed-server](ready-takes-unnamed-server.md).
- **Test.** `a_ready_that_another_server_has_answered_does_not_count`, in `crates/commands`.
- **Cost.** The kernel's tables of sockets are read for each service. Not measured.
