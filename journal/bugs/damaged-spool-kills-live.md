# damaged-spool-kills-live

Status: fixed

- **Found by:** a model, testing the data path.
- **How it showed:** Damage to the spool of a `live` command's engine failed the run, with a message about a lost engine.
- **Cause:** Output that is retained goes to the spool whether or not it has been sent. That was its only copy, so a gap
  sent the command back to its start.
- **Fix:** A `live` command's output is spooled only once its reader has passed it. It still fails the run if the root's own
  spool loses a page and the engine's loses the same bytes. The output of a `once` command is spooled as before.
- **Test:** `damage_to_the_spool_of_a_live_commands_engine_costs_nothing` (crates/cli/tests/runs/saving/spooled.rs).
- **Cost:** Each such output may hold its window and a page in memory. Speed not measured.
