# hand-resumed-outputs-expire

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** A run that was submitted with `--download` fails, so the client fetches an empty archive. `offshoot
  resume` then finishes it by hand. It passes `--keep-for`, counted from the failure. The result: run and output are deleted.
  A resume that was going on as the time passed loses them within 10 s of its success (read).
- **Cause.** At 0.3.0: only the service's own resume resets `outputs = 'fetched'` (crates/service/src/queue/rows.rs:416).
  expiry.rs:35-37 and retention.rs:96 don't look at a fetched run's outputs again.
- **Fix.** The row keeps the receipt, a hash of the outputs, and retention compares it with the present one.
- **Test.** `checks/cases/hand-resumed-outputs-expire`.
- **Cost.** Not measured.
