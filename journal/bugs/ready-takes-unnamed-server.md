# ready-takes-unnamed-server

Status: limit

- **Found by** a model, as what remains of [ready-takes-other-items-service](ready-takes-other-items-service.md).
- **How it showed.** A service's `ready` can pass against a different server of the same machine, if it doesn't name the port or
  the service already listens on another.
- **Cause.** Nothing tells which server a probe has reached.
- **Tried.** A pass before the start proves nothing, since `ready: true` has one too. A network for each command needs root.
- **Why it stays.** The program's own probe asked another server.
- **Offered.** `--isolate`, which gives each attempt a network, or a Unix socket.
