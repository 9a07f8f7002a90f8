# url-part-taken-as-whole

Status: fixed

- **Found by:** a model, reading from a server that misbehaves.
- **How it showed:** An answer of 200 with `Content-Range: bytes 0-999/…` gave a file of 1,000 bytes, and the run succeeded.
- **Cause:** That header was read only in answers to a request for a range.
- **Fix:** A 200 with that header fails by name unless it spans the whole file, whose length must be stated. The body is then held to that length.
- **Test:** `a_part_is_not_taken_for_the_whole_whatever_its_status` (crates/storage/tests/remote/web.rs).
