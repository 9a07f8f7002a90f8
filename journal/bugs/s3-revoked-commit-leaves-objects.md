# s3-revoked-commit-leaves-objects

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** After a revoked commit, a command that names its files anew ran again, and the folder had objects of
  both attempts, with exit 0.
- **Cause:** The objects that had appeared were compared only if the replay wrote the same keys.
- **Fix:** They are journalled with their content. A replay that gives other bytes for one, or that ends without it, is
  `diverged`. One that is given again isn't written again.
- **Test:** `an_object_of_a_revoked_commit_must_be_given_again_before_a_success`
  (crates/storage/tests/remote/completing.rs).
- **Cost:** A new kind of journal entry. A resumed run reads its journal once more at its end. Speed not measured.
