# black-hole-host-chosen-again

Status: fixed

- **Found by** a model.
- **How it showed.** One host's path from the root drops large packets, as with a wrong MTU. Its engine arrives, gets no data
  and is replaced, but each replacement goes to that same host. The run gets nowhere, beside a healthy and idle host.
- **Cause.** Only engines that never arrived counted against a host.
- **Fix.** A host on which a run has lost an engine comes last for that run. See [the rule](../rule-deadlines.md).
- **Test.** `checks/cases/black-hole-host-chosen-again`.
