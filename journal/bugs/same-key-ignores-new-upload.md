# same-key-ignores-new-upload

Status: fixed

- **Found by:** a model.
- **How it showed:** `submit --key` with changed sources gives the earlier run, and `--download` then fetches the old build,
  with exit 0.
- **Cause:** A request's digest left out the upload.
- **Fix:** A repeat's upload is compared by names, bytes and `u+x`, without `.git` and that run's own downloaded outputs. The
  key's note has it too, for a run that the database has forgotten. Secrets aren't compared, since a job's retry often has a
  renewed token.
- **Test:** `a_key_takes_a_fresh_checkout_and_its_own_downloads_but_no_other_sources` (crates/cli/tests/service/repeats.rs).
- **Cost:** The client hashes its upload once more, on another thread. A repeat that differs makes the service read both
  uploads. Not measured.
