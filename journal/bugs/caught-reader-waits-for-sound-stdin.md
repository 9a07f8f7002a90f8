# caught-reader-waits-for-sound-stdin

Status: fixed

- **How it showed.** In a `try`, `head` waits for the end of `stdin()` if a `let` has joined that with the value of an earlier
  `try`, although nothing can fail any more. It ended in 0.3.0. Put `take` before the command.
- **Fix.** [A command has succeeded only when all that it was given has](../rule-gates.md). A block that has arrived is sound.
- **Test.** `a_block_that_has_arrived_keeps_no_reader_waiting`, in `crates/cli/tests/runs/meanings/wholes.rs`.
