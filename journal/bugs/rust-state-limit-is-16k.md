# rust-state-limit-is-16k

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** A Rust treatment with a state of 20 KB never saved a checkpoint, and a long `stdin()` filled the spool.
- **Cause:** Built-ins save up to 64 KiB, but the core dropped any state over 16 KiB.
- **Fix:** The core takes 65 KiB.
- **Test:** `a_state_of_20_kb_lets_old_input_go` (crates/cli/tests/runs/meanings/memory.rs).
- **Cost:** Checkpoints may be four times as large. Speed not measured.
