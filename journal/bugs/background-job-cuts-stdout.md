# background-job-cuts-stdout

Status: fixed

- **Found by** a model.
- **How it showed.** A background job that still prints to the command's `stdout`, or writes a file for the next step, is killed
  at once, and the short output is saved with exit 0. If the program also reads a kept file, the same job is awaited.
- **Cause.** Jobs were awaited only if files were read.
- **Fix.** A job of the session is also awaited if it holds an output that is read, or a pipe that leads to one, and if there are
  `reports` or later steps. Its grace starts again while that output is full.
- **Test.** `a_background_job_finishes_what_it_prints`, in `crates/commands`.
- **Cost.** `server &` beside a `stdout` that is read now needs a redirection, `setsid` or a `kill`.
