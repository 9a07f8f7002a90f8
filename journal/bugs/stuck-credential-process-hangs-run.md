# stuck-credential-process-hangs-run

Status: fixed

- **Found by:** a model.
- **How it showed:** A `credential_process` that hangs when it is run again stalls every request for ever, though the keys in
  hand are good for hours. Needs minio.
- **Cause:** Keys were renewed under the lock that every request needs, with no time limit.
- **Fix:** While the keys in hand are good, a renewal that takes over half a second goes on in the background. The process gets
  five minutes.
- **Test:** `a_command_that_prints_keys_may_hang` (crates/storage/tests/remote/keys.rs).
- **Cost:** None known.
