# reuse-keeps-items-of-rerun-step

Status: fixed

- **Found by** a model, checking a record of outside effects over lines of runs with `--reuse`.
- **How it showed.** A deployment printed its hosts, and an `each` tested them. `--reuse` deployed a broken build, which printed the same
  hosts, kept the old passes and released it.
- **Cause.** Only `after:` and branches counted as waiting for a command.
- **Fix.** A result stands only with [the very attempts that it waited for](../reuse.md), in any way. Earlier notes are retired.
- **Test.** `whatever_a_loss_would_run_again_with_a_command_is_reused_only_with_it`, in `crates/cli/tests/runs/contract/reuse.rs`, and
  `crates/sim/tests/stories/reusing.rs`.
- **Cost.** What reads a command runs again with it, even if the bytes are the same.
