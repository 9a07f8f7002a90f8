# checkpoint-saves-unmasked-stderr

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A command with `checkpoint` prints its secret to a `stderr` that is read. The log and the reader get
  ***, but the run's state gets the secret in clear.
- **Likely cause.** the transcript is written straight from the pipe
  (crates/commands/src/attempt/checkpoint/transcript.rs:52), before the mask (attempt/output.rs:117).
- **Elsewhere.** none seen. Tapes record what has been masked.
- **Tried.** Nothing yet.
- **A fix to try.** mask `stderr` before it is packed. Bytes that the mask still holds back at the rename can make that
  checkpoint's place unknown.
- **Test.** `checks/open-bugs/tests/checkpoint-saves-unmasked-stderr`, which is expected to fail.
