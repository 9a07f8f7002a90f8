# finished-call-runs-command-again

Status: fixed

Found by a model, with the simulator (seeds 720048255 and 800421404).

**How it showed.** A call, `try` or `if` gives two outputs. One is from a command, and is acknowledged. If the root or the
engine dies within 100 ms of that, and the other output is still being read, the run ends as `diverged`, for good.

**Cause.** The commit has only the call's last checkpoint. The call starts again for its other output, and only the
checkpoints inside it keep the command from running again too. Those went up with the next batch. A call that was handed off
sent them first, but one that ran in place didn't, and a commit could overtake them on an engine in between.

**Fix.** Such a commit sends the checkpoints first, and every engine passes on what it has queued before it passes on a commit.

**Test.** `a_call_that_runs_again_for_one_output_keeps_the_command_whose_other_is_acknowledged`, in
`crates/sim/tests/stories/discarded.rs`. Two programs of this
shape failed with 34 of 8,000 and 165 of 5,000 seeds before, and with none after. On real processes, with the root killed
as soon as the output appeared, 10 of 10 resumes of `7c2986b` diverged, and none of 10 with the fix.

**Cost.** A commit may bring one batch of checkpoints forward. Speed not measured.
