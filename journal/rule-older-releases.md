# Older releases

**Rule: no branch on a release changes how a run executes.** A stored run goes on only if its program uses nothing that has changed
since, and a fixed wrong answer counts as a change. The table is in `crates/run/src/changes.rs`.
