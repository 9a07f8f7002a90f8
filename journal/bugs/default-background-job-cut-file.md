# default-background-job-cut-file

Status: fixed

- **Found by** a model, from what the manual says of a command's end.
- **How it showed.** A script ended while its background job was writing a kept file. The job was killed, and half of the file
  was saved with exit 0.
- **Cause.** Only a process that read a pipe was told from a daemon.
- **Fix.** A job that has a kept file open gets `--grace`, with the processes that wait for it. Then the step fails and names it.
  No daemon is killed meanwhile, since the `gzip` of `producer | gzip > out &` would take that for the end of its input. A script's
  `>(...)` is left out, or `exec > >(tee log)` would wait for every daemon. Jobs with no kept file open are in
  `background-job-yet-to-write`.
- **Test.** `leftovers::a_background_job_finishes_the_files_that_are_kept` and the one after it, in `crates/commands/tests`.
- **Cost.** A command that leaves a server running, and keeps its log, now fails.
