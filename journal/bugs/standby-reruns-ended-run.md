# standby-reruns-ended-run

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A standby resumed runs that had ended while their service was down, and their commands ran again.
- **Cause:** Only the service told the store of an ending.
- **Fix:** A served root writes it to `endings/TURN`. A standby looks there before it claims a run, and again as that leaves
  its queue. No resume runs a served success again.
- **Test:** `a_run_that_ends_while_its_service_is_down_is_not_run_again_even_from_a_standbys_queue`,
  `a_run_that_succeeded_in_a_service_is_not_resumed_elsewhere` (crates/cli/tests/service/standbys.rs).
- **Cost:** One more object for each turn, and a few more requests for each resume.
