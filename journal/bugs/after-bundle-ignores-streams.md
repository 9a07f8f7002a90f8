# after-bundle-ignores-streams

Status: fixed

- **Found by:** a model.
- **How it showed:** `after: [tests]` waits only for the blocks of a treatment's result, and passes over its streams in silence.
  So a `once` deployment goes ahead before the tests fail.
- **Cause:** `after` dropped a bundle's streams unseen.
- **Fix:** It refuses a bundle unless its blocks wait for each step that could fail in its streams. Waiting for the streams
  instead would hang on a server's log.
- **Test:** `a_bundle_is_a_gate_only_if_its_blocks_wait_for_what_makes_its_streams` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs.
