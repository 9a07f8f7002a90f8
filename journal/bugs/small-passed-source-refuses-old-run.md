# small-passed-source-refuses-old-run

Status: fixed

- **Found by** a model, reading the test of [resumed-items-get-snapshot-markers](resumed-items-get-snapshot-markers.md).
- **How it showed.** `resume` refuses a sound run of 0.3.0 whose items pass on an outer source of under 1 MiB.
- **Likely cause.** That fix goes by the program alone, and not by whether the source had a snapshot.
- **Fix.** It is now the contract: [in doubt, a run is left to its release](../rule-older-releases.md).
