# resume-wait-repeats-stdout

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** `submit --resume --wait >> FILE` printed everything again, after naming a later offset.
- **Cause:** The client always followed from 0.
- **Fix:** It first asks how long the ended run's `stdout` and `stderr` are, and follows from there.
- **Test:** `following_a_resumed_run_prints_only_what_is_new` (crates/cli/tests/service/repeats.rs).
- **Cost:** Three more requests, and a new header. What this service has of the output is at `GET /v1/runs/ID/stdout`.
