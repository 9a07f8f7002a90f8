# s3-failed-renewal-drops-good-keys

Status: fixed

- **Found by:** a model, testing sources of keys.
- **How it showed:** One failure of a `credential_process` ended a run whose keys had 12 hours left.
- **Cause:** A failed renewal failed its request, for a profile and for a role.
- **Fix:** The keys in hand serve until they expire, and renewal is tried again every 10 s. Once they have expired, it is tried
  for half a minute.
- **Test:** `a_command_that_prints_keys_may_fail_once` and `a_roles_keys_are_kept_if_they_cannot_be_renewed`
  (crates/storage/tests/remote/keys.rs).
