# stdin-starves-once-output

Status: fixed

- **Found by:** a model, testing a record of random runs. A model worked on the fix.
- **How it showed:** `stdin()` read ahead until it had the whole spool, and five bytes from a `once` item didn't fit.
- **Cause:** Both waited for the same limit, and `stdin` took each byte that was freed.
- **Fix:** Beside `stdin`, stored output may pass the limit by an eighth. That leaves sinks half of their extra quarter.
- **Test:** `the_output_of_once_commands_finds_room_beside_the_input` (crates/cli/tests/runs/limits/endless.rs).
- **Cost:** None.
