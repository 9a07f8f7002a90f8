# store-outage-ends-stdin-run

Status: open
Class: B
Group: 10
Summary: A plain run with `stdin()` still ends if its state's store refuses a write for half a minute, or is away until `--deadline`. An outage of a lease still loses a `once` command that can't lie dormant.

- **Found by** a model, on 0.5.0, where any outage of a lease ended such a run.
- **Mended.** The root holds still: see [the rule](../rule-holding-still.md), and `a_run_that_reads_stdin_holds_still_in_an_outage_and_keeps_its_root`.
- **What is left.** A write to the store is given up after 30 s of refusals or 150 s of silence, which stops the root. A `once` command that can't be frozen must be killed at the lease's end, since another root may have the run.
- **A fix to try.** Let saves and reports wait for as long as the root holds still.
- **Test.** None yet.
