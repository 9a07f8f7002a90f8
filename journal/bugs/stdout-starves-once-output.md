# stdout-starves-once-output

Status: fixed

- **Found by:** a model, as a tester of the fix of [stdin-starves-once-output](stdin-starves-once-output.md). A model worked on
  the fix.
- **How it showed:** `stdin() | chunks(1MiB) | each(a once command) | stdout()` ended as `over_limit` with a spool of 16 MiB.
- **Cause:** `stdin` fills the spool, and sinks may take a quarter more. The command's output had only an eighth on the same
  total, and without it nothing more is acknowledged.
- **Fix:** Beside `stdin`, stored output may pass the limit by half. It stops counting once it is whole, so it can't starve the
  sinks in turn. That of a `live` command could, so a run with one keeps the eighth.
- **Test:** `stored_output_finds_room_when_the_input_and_the_sinks_have_filled_theirs` (crates/state/src/quota.rs).
- **Cost:** Such a run's state folder may take a quarter of the spool more.
