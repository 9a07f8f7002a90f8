# live-burst-starves-append

Status: fixed

- **Found by:** a model, as a tester of earlier fixes. A model worked on the fix.
- **How it showed:** At `--spool 16MiB`, a `live` command that was faster than its readers mostly ended the run as `over_limit`.
- **Cause:** Its store asks for room only between batches, and so took the extra quarter that `append` needs to get on.
- **Fix:** The sinks' share is counted from beyond whatever stored output has passed the quota by.
- **Test:** `a_live_command_that_outruns_its_readers_waits_for_them` (crates/cli/tests/runs/limits/endless.rs), and
  `a_burst_of_live_output_leaves_the_sinks_their_share` (crates/state/src/quota.rs).
- **Cost:** The state folder may hold up to 8 MiB more.
