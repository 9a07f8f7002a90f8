# sandbox-drops-sent-bytes

Status: fixed

- **Found by** a model.
- **How it showed.** With --isolate, a command sends an artifact over TCP, closes the connection and exits with 0. Its sandbox's
  network ends with it, so the last 3 MB never arrive. The receiver sees a clean end, and the run succeeds.
- **Cause.** The sandbox and its carrier were ended as soon as the last step had exited.
- **Fix.** They stay until the carrier has ended its sending on every connection. After 2 minutes the step fails. A worker gets
  the same time when it is retired.
- **Test.** `checks/cases/sandbox-drops-sent-bytes`.
- **Cost.** A read of the kernel's table of connections for each sandbox. Not measured.
