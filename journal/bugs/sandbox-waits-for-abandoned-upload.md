# sandbox-waits-for-abandoned-upload

Status: fixed

- **Found by** a model, testing commands under `--isolate`.
- **How it showed.** A sandboxed command gives up an optional upload to a stalled server, and exits with 0. Its step then stands
  still for two minutes, past its `timeout`, and fails. Without a sandbox it succeeds at once.
- **Cause.** The step waited until the receiver had taken what the sandbox's sockets and their carrier held.
- **Fix.** The carrier's sockets get send buffers large enough for all of that. The machine's kernel then sends it on, as it
  does for any program that has ended.
- **Test.** `checks/cases/sandbox-waits-for-abandoned-upload`.
- **Cost.** A few MiB of the kernel's memory for each such connection, until it is taken or times out.
