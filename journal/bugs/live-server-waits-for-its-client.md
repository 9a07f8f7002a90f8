# live-server-waits-for-its-client

Status: fixed

- **Found by:** a model, as a tester of the fix of [idle-live-takes-last-place](idle-live-takes-last-place.md).
- **How it showed:** A `live` server with a pipe from the tests that use it never started.
- **Cause:** That fix had it wait for its first input, which is stored whole first.
- **Fix:** It was undone.
- **Test:** `a_live_server_starts_before_the_tests_that_tell_it_to_stop_have_ended` (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** That bug is open again.
