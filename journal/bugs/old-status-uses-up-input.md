# old-status-uses-up-input

Status: fixed

Found by a model, with the simulator (seeds 811019075, with the cache and `--reuse`, and 811056907).

**How it showed.** After one fault, a command ran 256 more times, and the run ended as `over_limit`: "its output was made
again 256 times".

**Cause.** A block from another engine, such as a status, a look-up's verdict or a `try`'s `ok`, was announced only once it
existed. So while its step ran again, the consumer kept the old value, and the branch that this had chosen went on reading its
input. The new value then took the branch back. If the spool hadn't kept that input, it was made again, and so was the block.

**Fix.** A block that is being made anew is announced at once, as a stream is. The consumer seeks its old end, and is rolled
back.

**Test.** `a_branch_that_an_old_status_chose_does_not_use_up_the_input_of_the_next`, in
`crates/sim/tests/stories/stale_verdicts.rs`.

**Cost.** A command's status that is read on another engine takes a seek and a confirmation, with no fault too. Speed not
measured.
