# cache-keeps-other-runs-umask

Status: fixed

- **Found by** a model, trying to break the fix of [resume-mixes-umasks](resume-mixes-umasks.md).
- **How it showed.** A run under umask 077 cached files of mode 600, and later runs under 022 saved those.
- **Cause.** That fix gave the run's umask to commands on hosts, but no key had it.
- **Fix.** It is part of the keys of the cache, `cache_folders` and `--reuse`.
- **Test.** `nothing_that_was_made_under_another_umask_is_used`, in `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** Runs with different umasks share no results.
