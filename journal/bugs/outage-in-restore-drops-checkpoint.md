# outage-in-restore-drops-checkpoint

Status: fixed

- **Found by:** a model.
- **How it showed:** The root dies while a command's checkpoint is being fetched. The attempt gives the checkpoint up, is thawed
  by `resume`, and starts from nothing.
- **Cause:** Any error but a full disk made a checkpoint count as unusable.
- **Fix:** Only damage and changed inputs do. A silent root is waited for. If the root cannot read the checkpoint for a minute,
  the attempt fails by name and the checkpoint stays.
- **Test:** `an_outage_of_the_root_or_its_store_is_waited_out` (crates/checkpoints/tests/round_trip.rs).
- **Cost:** A command no longer starts while its checkpoint is unreadable.
