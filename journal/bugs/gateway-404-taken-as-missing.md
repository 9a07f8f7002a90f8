# gateway-404-taken-as-missing

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A gateway with no backend answers a bare 404 for a moment. `try` takes that for a missing object, so the
  manual's make-it-if-missing overwrites it.
- **Cause:** Any 404 passed for the store's word.
- **Fix:** A 404 without a `NoSuch` code is tried again like an outage, and that of a `HEAD` is confirmed by a `GET`.
- **Test:** `a_404_without_the_stores_code_is_no_missing_object` (crates/storage/tests/remote/scripted.rs).
- **Cost:** One more request for each look that finds nothing, so for each new object.
