# signal-interrupts-large-request

Status: open
Class: C
Group: 20
Summary: Under root, a signal can end a command's `fallocate` of over 1 GiB with `EINTR`, if its handler doesn't restart calls. A program that doesn't try again then fails.

- **Found by** a model, as a cost of the fix of [silent-refused-write-caught](silent-refused-write-caught.md): 4 of 1,000 requests
  under a signal every 10 ms, and none in 0.5.0.
- **Cause.** The call waits for the engine, and Linux lets any signal end that wait.
- **Tried.** Requests that take no room, such as to punch a hole, no longer wait. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` wasn't
  tried, since it covers only the time after the engine has taken the request.
- **Test.** `checks/open-bugs/tests/signal-interrupts-large-request`, which is expected to fail.
