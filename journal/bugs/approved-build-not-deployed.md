# approved-build-not-deployed

Status: fixed

- **Found by:** a model.
- **How it showed:** A `repeatable` build isn't saved before an approval. Its compiler is upgraded while the run waits. It is
  built again, and a `once` command deploys that, with exit 0.
- **Cause:** The output of a `repeatable` command is never saved.
- **Fix:** The compiler takes `repeatable` from each command that an approval waits for. Stored runs of 0.3.0 keep their steps.
- **Test:** `a_build_is_saved_however_an_approval_comes_to_wait_for_it` (crates/cli/tests/service/approved.rs).
- **Cost:** That output is copied to the state. Not measured.
