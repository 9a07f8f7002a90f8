# sh-wrappers-break-scripts

Status: fixed

- **Found by** a model, testing the fixes of `sh`.
- **How it showed.** After `readonly PATH`, `seq 200000 | tee log | head` and `xargs kill` fail. In a script that waits for a job,
  `command builtin kill` and `xargs -a FILE -- kill` send nothing, and give 127.
- **Cause.** The wrappers assigned to `PATH`, put a function behind `command`, and put an option behind `--`.
- **Fix.** They look for each tool twice, and leave those two forms of `kill` as they are.
- **Test.** `checks/cases/sh-wrappers-break-scripts`.
- **Cost.** Two more subshells for a stage whose output has to be drained. Time was not measured.
