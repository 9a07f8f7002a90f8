# cached-checkout-breaks-ties

Status: fixed

- **How it showed.** With `cache: true`, a source that has the same time as a file generated from it is dated later, so `make` generates
  that again.
- **Fix.** See [the rule for caches](../rule-caches.md).
- **Test.** `a_cached_command_gets_the_true_ties_of_its_files_and_the_key_has_them`, in `crates/cli/tests/runs/attempts/snapshots.rs`.
