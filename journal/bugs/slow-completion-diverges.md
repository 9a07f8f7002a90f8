# slow-completion-diverges

Status: fixed

- **Found by** a model.
- **How it showed.** A root dies while the store takes 25 s to complete its object. `resume` gives that up after 20 s and
  runs the command again. The first object then appears, and the run is `diverged` for good.
- **Cause.** A revocation was final.
- **Fix.** The next `resume` takes the commit up again, unless the run has since acknowledged, claimed or trimmed anything,
  or the commit had local outputs too. See [the entry](../replaced-roots-and-repeats.md).
- **Test.** `a_revoked_commit_is_taken_up_again_when_its_object_turns_up`.
