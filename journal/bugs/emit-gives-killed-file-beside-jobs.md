# emit-gives-killed-file-beside-jobs

Status: fixed

- **Found by** a model, reading the fix of [emit-rotation-by-kill-hangs](emit-rotation-by-kill-hangs.md), which caused it.
- **How it showed.** Under `make -j`, a killed job's half-written `emit` file was saved once any other job made its own, though `make` failed.
- **Cause.** A new file of the series was taken to show that the command had meant the kill.
- **Fix.** That holds only with `check: false`. A checked command's files wait for its status.
- **Test.** The second row of `a_file_whose_writer_was_killed_is_not_given_whatever_the_status`, in `crates/cli/tests/runs/attempts/emitted.rs`,
  which is as it was before that fix.
- **Cost.** A checked command that kills a writer gives its later files only at its end. Speed not measured.
