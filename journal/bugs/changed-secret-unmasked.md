# changed-secret-unmasked

Status: fixed

- **Found by:** a model.
- **How it showed:** A step writes a secret into a file, and a later one prints that, masked, and fails. `resume` is given
  another value for the secret. The step gets the saved file again, and the log now shows the first value.
- **Cause:** Each root read the secrets afresh, and masked only those values.
- **Fix:** The root searches its records and stored streams for each secret, its lines, words and JSON strings, and its base64.
  What it finds goes in the journal before the data is acknowledged, and later roots mask that too. A secret that no saved output
  holds is noted nowhere, and the notes go with the outputs when the run succeeds. A checkpoint needs none, since a command with
  another secret doesn't get it. Other forms remain: [packed-secret-unmasked-after-change](packed-secret-unmasked-after-change.md).
- **Test:** `a_replaced_secret_stays_hidden_while_saved_outputs_hold_it` (crates/cli/tests/runs/contract/secrets.rs), and the test
  in crates/storage/src/sightings.rs.
- **Cost:** A new kind of journal entry, and one search through what a run with secrets stores. The notes stay, even
  if their outputs are dropped, until the run succeeds.
