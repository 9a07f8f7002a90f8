# failed-move-strands-service

Status: open
Part: 2
Summary: One ended run whose output can't be packed stops the move to replicas at every start. The data folder is already marked as moved, so the service no longer starts without `--database` either.

- **Found by** a model.
- **How it showed.** One ended run whose output can't be packed stops the move to replicas at every start. The data folder is
  already marked as moved, so the service no longer starts without `--database` either.
- **Likely cause.** crates/service/src/packed_outputs.rs:36-42 passes over a failure to list the outputs, but line 48 doesn't
  pass over one to read them. queue/moving.rs:44 marks the folder as moved before the first run is.
- **Elsewhere.** any lasting error of one run in `move_files`. For a moved run that ends later, queue/supervisor/mod.rs:540
  retries the same packing for ever, so it never ends.
- **Tried.** `PackedOutputs::save` now leaves outputs behind that it can't read, and the test no longer shows the bug. The other
  lasting errors in `move_files` still stop the move, and the test needs one of those.
- **A fix to try.** leave such a run's outputs behind, as for a failed listing. See also `unreadable-output-breaks-service`.
- **Mind.** the fix of `unreadable-output-breaks-service` takes this trigger away, and the case then passes with the bug
  still there. Fix this one first, and give its test another lasting error.
- **Test.** `checks/open-bugs/tests/failed-move-strands-service`, which is expected to fail.
