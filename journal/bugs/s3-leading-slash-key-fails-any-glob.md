# s3-leading-slash-key-fails-any-glob

Status: fixed

- **Found by:** a model, reading the code.
- **How it showed:** One key that starts with `/` failed every glob at the top of its bucket, even `*.txt`.
- **Cause:** The listing of the folder `/` was refused.
- **Fix:** Only a glob that would enter that folder is refused.
- **Test:** `a_key_that_starts_with_a_slash_is_nothing_to_a_glob_that_cannot_match_it`
  (crates/storage/tests/remote/scripted.rs).
- **Cost:** None known.
