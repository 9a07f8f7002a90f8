# reuse-holds-reader-of-rerun-step

Status: fixed

- **Found by** a model.
- **How it showed.** With `--reuse`, a command waits for the end of its input even if that comes from a command which is
  running again, so that nothing can be taken. A server that is piped into its test then hangs, and a pipe longer than the
  spool ends as over_limit.
- **Cause.** The look-up waited for the digest of every input.
- **Fix.** A provenance says whether it has an attempt of this run, and the look-up misses at the first such byte. See
  [hidden readers](../hidden-readers.md).
- **Test.** `a_command_does_not_wait_for_the_end_of_an_input_that_is_made_anew` (crates/cli/tests/runs/contract/reuse.rs).
