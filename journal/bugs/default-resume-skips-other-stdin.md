# default-resume-skips-other-stdin

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** `resume` accepted an input that differed in the part that had been dropped, and the output was a
  mixture.
- **Cause:** That part was read and thrown away.
- **Fix:** The name of each log of `stdin` holds 128 bits of the BLAKE3 of all the input before it, and `resume`
  compares them.
- **Test:** `resume_compares_the_input_that_was_dropped` (crates/cli/tests/runs/faults/input.rs).
- **Cost:** All of the input is hashed. What an earlier release dropped has no digest, and still isn't compared. Speed
  not measured.
