# sandbox-skips-local-name-server

Status: open
Part: 3
Summary: If the first name server is down, a sandbox does not ask a second that is on loopback or IPv6.

- **Found by** a model.
- **How it showed.** If the first name server is down, a sandbox does not ask a second that is on loopback or IPv6.
- **Likely cause.** name_servers() in sandbox.rs drops those lines.
- **Tried.** Nothing yet.
- **A fix to try.** Relay questions to each server from outside the sandbox.
- **Test.** `checks/open-bugs/tests/sandbox-skips-local-name-server`, which is expected to fail.
