# key-revives-run-with-new-upload

Status: fixed

- **Found by** CI, after the fix of `key-takes-edit-for-download`.
- **How it showed.** After a database restore, `submit --key --download` with other sources gave exit 0.
- **Cause.** The client's question of which run has the key skipped the comparison, and brought the run back with the new
  upload.
- **Fix.** A forgotten run always compares the upload.
- **Test.** `the_key_of_a_forgotten_run_is_refused_for_other_sources`.
- **Cost.** A forgotten run refuses a repeat whose upload holds its download. That is a form of `key-refuses-earlier-download`.
