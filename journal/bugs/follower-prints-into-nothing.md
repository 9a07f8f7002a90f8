# follower-prints-into-nothing

Status: fixed
Class: A
Group: 24

- **Found by** a model, as a tester.
- **How it showed:** `submit --wait` exited with 0 when its stdout was a file that isn't open for writing. `run` fails there.
- **Cause:** Rust's `Stdout` takes `EBADF` for success.
- **Fix:** `Patient` writes to the descriptor itself, as it already read. That also covers `logs`, `status` and the other commands. A full disk was an error before. A reader that closes its pipe early still isn't one, since the run carries on.
- **Test:** `a_follower_fails_if_its_stdout_is_not_open_for_writing` (crates/cli/tests/service/repeats.rs).
