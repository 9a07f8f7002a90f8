# Leads about outputs and stores that didn't become fixes

A model followed these on real processes, unless it says otherwise.

| Lead | What was found |
|---|---|
| Two take-overs at once fence each other | Not shown. Of 12 pairs of `resume`s, against a store with an even 60 ms for each request, each had a root that succeeded. |
| Names with `?` match differently in a store | Not shown, with 18 globs over names such as `a?` and `p/q?/y`. |
| Whole stored streams don't count against `--spool` | By reading: it is the stated cost of [saved-items-fill-spool](bugs/saved-items-fill-spool.md). A full disk ends the run as `over_limit`. |
| Sinks that run out of descriptors end as `over_limit` | By reading: true, and stated in [sources-run-out-of-descriptors](bugs/sources-run-out-of-descriptors.md). Not tried. |
| `resume` refuses after a power loss and a taken file | By reading: true, as [taken-output-blocks-resume](bugs/taken-output-blocks-resume.md) says. It would take a sync before each rename. Not tried. |
| 70,000 small `write`s with `keep_going` pass their case's 50 s | Seen once more on a loaded machine, side by side with 7c2986b, which finished in time. Not traced. The second sync of each commit is a guess. |
