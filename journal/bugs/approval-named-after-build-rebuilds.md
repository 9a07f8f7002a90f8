# approval-named-after-build-rebuilds

Status: fixed

- **Found by:** a model.
- **How it showed:** An approval's name is made from the build, so the run asks once that is done. But only `after` has a build
  saved. So a served run builds again after the answer. If the name has the build's version, it publishes a build that nobody saw.
  If it has the digest, the run asks anew for ever.
- **Cause:** Only the blocks of `after` passed the sink that saves.
- **Fix:** Those in `name`, `by` and `timeout` do too.
- **Test:** `a_build_is_saved_however_an_approval_comes_to_wait_for_it` (crates/cli/tests/service/approved.rs).
- **Cost:** Not measured.
