# finally-again-on-other-machine

Status: fixed

- **Found by:** a model, by reading, while it fixed other bugs.
- **How it showed:** A run with `s3://` state that had succeeded ran `finally` again if it was resumed on another machine.
- **Cause:** Only a service's root wrote its ending to the store. Any other left it in its local folder.
- **Fix:** Every root notes a success beside the record, under the run's id, and `resume` looks there before it takes the run over.
  That `resume` also ends its `--events` now.
- **Test:** `a_success_is_known_on_another_machine` (crates/cli/tests/runs/saving/restoring.rs).
- **Cost:** One more object for each such run. Speed not measured.
