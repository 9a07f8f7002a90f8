# cache-hit-unties-files

Status: fixed

- **Found by** a model, testing the fix of [cache-misses-fresh-checkout](cache-misses-fresh-checkout.md), which caused it.
- **How it showed.** Two files of a cached command had equal times. Its reader saw them equal on a miss, and not on a hit.
- **Cause.** A hit dates its files 100 ns apart, so they looked like a checkout, whatever the gaps had been.
- **Fix.** The files of a cached command, and of any hit, have an origin that says so, and keep their ties. Keeping the long gaps
  was rejected: it would date a hit's first files before the sources beside them.
- **Test.** `the_ties_of_a_cached_commands_files_are_the_same_on_a_hit`, in `crates/cli/tests/runs/attempts/surroundings.rs`.
- **Cost.** It caused [reuse-keeps-ties-run-broke](reuse-keeps-ties-run-broke.md). Speed not measured.
