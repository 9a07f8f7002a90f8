# restart-partial-input-fails

Status: open

Found by a model, with `offshoot-sim --restarts 70` and the seeds 710004343 and 710007503. The message comes from `skip_command`.
Both pass with `--restarts 0`, which also leaves the command `once`, so the simulator's check could be what is wrong. The cause
isn't known, and it has no test.
