# status-lists-finished-far-sink

Status: fixed

- **Found by:** a model, while it fixed [status-lists-abandoned-output](status-lists-abandoned-output.md).
- **How it showed:** A branch that another engine chose had staged a whole output, and was then taken back. `status` listed
  that output as unfinished.
- **Cause:** The root drops a sink that has staged everything, so no abort reached it afterwards.
- **Fix:** Any engine that takes back a step or an item with a sink in it tells the root, which does what it does for its own.
- **Rejected:** Sending that word up the tree. It could then arrive after the sink's next start, and hide an output that is
  being written. Sent directly, it is ignored only if its sender has been given up or released before it arrives.
- **Test:** `an_output_leaves_the_list_with_its_attempt` in crates/cli/tests/runs/limits/status.rs.
