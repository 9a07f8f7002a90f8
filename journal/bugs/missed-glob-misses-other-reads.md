# missed-glob-misses-other-reads

Status: fixed

- **Found by** an independent trial of [the rule for inputs](../rule-one-version.md).
- **How it showed.** `try { read_files("in/*") }` fails, `in/a` is made, and `read("in/a")` or `read_files("./in/*")` succeeds, with
  exit 0. So did the other order, and objects.
- **Cause.** A glob's finding was recorded only under its text, and only writes were matched against the missed globs.
- **Fix.** A glob that matched nothing has the identity "missing", and each read is matched against those
  (`crates/state/src/reads/unmatched.rs`). The journal's format is the same.
- **The other order.** Of earlier reads, memory has only hashes, and a pass over the journal for each finding would be quadratic. So
  one pass serves all globs. The first finding starts one, later ones do within a twentieth of the time, and a success always does.
  So a run with many such globs may act on a finding before it fails.
- **A trap.** A listing told the root of every empty key as read, though it may be a folder's marker, which matches no glob. Those now
  wait for the look that tells them apart.
- **Links** have [an entry of their own](missed-glob-read-through-other-link.md).
- **Tests.** `checks/cases/missed-glob-misses-other-reads`, and those named `a_missed_glob_*` in `crates/cli/tests/runs`.
