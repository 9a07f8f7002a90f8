# cache-outage-reruns-failed-run

Status: fixed
Class: A
Group: 2

- **Found by** a model, on bf8c07d9.
- **How it showed.** The cache's bucket was away for 30 s. Later the tests failed by leaving no report. The service ran them again, and deployed.
- **Cause.** A flag of the process remembered any request that was given up, and any failure without an exit code then counted as the outage.
- **Fix.** The flag is gone. The request's own error says that it was an outage, and that travels with the failure: [the rule](../rule-failed-stays-failed.md).
- **Test.** The case of this name.
