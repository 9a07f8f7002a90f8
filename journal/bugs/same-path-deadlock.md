# same-path-deadlock

Status: fixed

**Found by** a model, testing commands.

**How it showed.** Two runs of one program with two `same_path` steps, build and test, deadlock: each holds one step's path
and waits for the other's.

**Cause.** A step that waited for its path took no input, and so kept its producer at another path.

**Fix.** While it waits, it sets all its inputs aside on the scratch disk. It also takes no path before its turn on a pool,
or the end of a retry's pause. Laying the files out elsewhere and moving them in was rejected: the two folders may be on
different disks, and that does nothing for pipes.

**Test.** `attempts::lasting::two_runs_that_each_hold_one_steps_path_both_end`, in `crates/cli/tests/runs`.

**Cost.** The inputs of a waiting step are written once more, and only the disk limits them. Speed not measured.
