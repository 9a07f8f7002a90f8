# s3-leading-slash-key-dropped

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A key that starts with `/`, which Amazon allows, is listed without it. A glob then leaves that object out
  with exit 0.
- **Cause:** The library drops that `/`.
- **Fix:** A listing with such a key or folder is refused by its name.
- **Test:** `a_key_that_starts_with_a_slash_is_refused_by_its_name` (crates/storage/tests/remote/scripted.rs).
- **Cost:** Not measured.
