# url-gives-up-in-seconds

Status: fixed

- **Found by:** a model, testing outages.
- **How it showed:** A server that answered 502 for 12 s ended the run after 5 s.
- **Cause:** The six tries that are meant for broken downloads were spent on the shortest pauses.
- **Fix:** A server that is busy or out of reach gets half a minute, as a store does.
- **Test:** `an_outage_is_not_given_up_after_a_few_quick_tries` (crates/storage/tests/remote/web.rs).
