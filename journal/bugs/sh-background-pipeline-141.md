# sh-background-pipeline-141

Status: fixed

**Found by** a model, testing the fixes to commands.

**How it showed.** In a script with any included text, or the letters `jobs` or `kill`, `if wait $!` was false for a job
that had only lost a reader.

**Cause.** The fix of sh-kill-misses-pipeline left too many jobs unwrapped.

**Fix.** Only a text that signals jobs as such has them unwrapped. There `wait` still gives 141, as in bash.

**Test.** A case in `script::tests::a_stage_that_only_lost_its_reader_is_forgiven_anywhere`, in `crates/commands`.

**Cost.** None known. Speed not measured.
