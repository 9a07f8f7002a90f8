# ready-takes-unnamed-server

Status: open
Part: 1
Summary: A service's `ready` can pass against a different server of the same machine, if it doesn't name the port or the service already listens on another.

- **Found by** a model, as what remains of [ready-takes-other-items-service](ready-takes-other-items-service.md).
- **How it showed.** A service's `ready` can pass against a different server of the same machine, if it doesn't name the port or
  the service already listens on another.
- **Cause.** Nothing tells which server a probe has reached.
- **Tried.** A pass before the start proves nothing, since `ready: true` has one too. A network for each command needs root.
- **Test.** `checks/open-bugs/tests/ready-takes-unnamed-server`, which is expected to fail.
- **Cost.** None.
