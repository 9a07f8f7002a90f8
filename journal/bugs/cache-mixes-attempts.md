# cache-mixes-attempts

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** An engine was killed after cached items had finished on a checkout that then ran again. Their old results were
  filed under the new checkout's keys and hit, so the run exited with 0 and an output of both attempts.
- **Cause.** The errand that keeps a result read the inputs' digests from one step and the outputs from another. While a rollback is
  on its way, those can be of different attempts.
- **Fix.** Each attempt hashes what it is fed and what it gives, and sends that account to the root with its end
  (`execution/remembering.rs`). The errand hashes what it reads, and writes an entry only if one account has just those inputs and
  outputs. A cached command's inputs are drained, so that one which reads only their start has an account too. All earlier entries
  and folders are retired by a new context in their names, and are trimmed as before.
- **Not chosen.** Adding the stream's CRC to the digest's block would have changed bytes that stored runs have checkpoints of. Waiting
  for the commit would lose the entries of a run that fails.
- **Test.** `results_of_an_input_that_was_taken_back_are_not_filed_under_the_new_one` in `crates/cli/tests/runs/contract/attempts_remembered.rs`. The simulator now
  watches what each attempt really read and gave, and fails on an entry that none made. That check has not been seen to fail: with the
  accounts ignored, but with attempts' stamps in place, 16,000 seeds passed it. The test on real processes failed on `7c2986b` in two of three tries.
- **Cost.** Every cache starts empty once. The inputs and outputs of cached and reusable commands are hashed with BLAKE3 on their
  engine, and all of a cached command's input travels to it. The messages for a command's start and end changed.
