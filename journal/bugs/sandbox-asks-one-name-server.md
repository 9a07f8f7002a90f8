# sandbox-asks-one-name-server

Status: fixed

- **Found by** a model.
- **How it showed.** The first of a machine's two name servers is down. Its programs ask the second, but a sandbox never does, so
  with --isolate each command that looks a name up fails.
- **Cause.** All of them were replaced by the carrier's, which asks only the first.
- **Fix.** The others follow it, if they have IPv4 addresses outside the machine's loopback, which a sandbox may not reach.
- **Test.** `checks/cases/sandbox-asks-one-name-server`.
- **Cost.** None known. Time was not measured.
