# after-writes-through-old-link

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A sink that was `after:` the step which turned a link wrote into the link's old target, and replaced its
  files, with exit 0.
- **Cause:** A sink made its path canonical once, when it began to stage.
- **Fix:** Each acknowledgement looks the path up again, until something of the sink has appeared. If the staging file
  couldn't be found again from the new place, as when the file's own name is now another, the run fails and `resume` stages
  anew.
- **Test:** `a_sink_follows_the_link_that_the_step_before_it_has_turned` (crates/cli/tests/runs/saving/places.rs).
- **Cost:** A few look-ups for each acknowledgement. Speed not measured.
