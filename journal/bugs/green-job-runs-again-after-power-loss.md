# green-job-runs-again-after-power-loss

Status: open
Class: C
Group: 2
Summary: After a power loss of the root, a `repeatable` job that was reported as succeeded ran again in one seed of the simulator. Its output was the same.

- **Found by** a model, with fresh seeds. It is untraced, and no earlier commit was tried.
- **How it shows.** The job is a `repeatable` command with `duplicate`, on the root, whose `stdout` is read on another engine. It finishes at 0.03 s, the root loses power at 0.56 s,
  and the successor starts it at 2.6 s, after it has lost that reader's engine.
- **Test.** `offshoot-sim --wrong-history --dormancy --seed 7100730` fails with "a job ran again after its success".
