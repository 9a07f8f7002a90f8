# wait-splices-restored-run

Status: fixed

- **Found by:** a model, testing the clients.
- **How it showed:** `submit --wait` waits out a restore of the data folder, after which its run starts again and prints other
  bytes. It joins the first attempt's start to the second's end, even within a line, and exits with 0.
- **Cause:** After a broken connection, the client asked for the rest by its offset alone.
- **Fix:** The client hashes what it prints. If it had to ask again, it has the service hash the same ranges once the run has
  succeeded, and fails if they differ.
- **Test:** `a_follower_fails_if_a_restored_run_prints_other_bytes` (crates/cli/tests/service/printing.rs).
- **Cost:** After a broken or long silent connection, the service reads `stdout` once more. Speed not measured.
