# reuse-holds-reader-of-rerun-step

Status: open
Part: 2
Summary: With `--reuse`, a command waits for the end of its input even if that comes from a command which is running again, so that nothing can be taken. A server that is piped into its test then hangs, and a pipe longer than the spool ends as over_limit.

- **Found by** a model.
- **How it showed.** With `--reuse`, a command waits for the end of its input even if that comes from a command which is
  running again, so that nothing can be taken. A server that is piped into its test then hangs, and a pipe longer than the
  spool ends as over_limit.
- **Likely cause.** `look_back` (crates/cache/src/fetch.rs:111-114) asks only whether the step has a noted result, and then
  waits in `digests`. What it rests on is compared afterwards (cache/src/reuse.rs:86). Results that rest on a transient
  attempt are noted too (core/src/execution/remembering.rs:16).
- **Elsewhere.** the fixed `reuse-waits-for-endless-twin`.
- **Tried.** Nothing yet.
- **A fix to try.** miss as soon as an input's provenance has an attempt that this run has made itself, or is transient.
- **Test.** `checks/open-bugs/tests/reuse-holds-reader-of-rerun-step`, which is expected to fail.
