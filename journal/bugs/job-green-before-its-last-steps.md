# job-green-before-its-last-steps

Status: open
Part: 3
Summary: A pipeline's job turns green when its commands have succeeded, though a later step of it, such as `to_int` or a `write`, may still fail. The run's own status is right.

- **Found by** a model, trying pipelines against Gitea.
- **How it shows.** The job turns red when the run ends, if that step's is the failure that the ending names. With `keep-going` and another failure before it, the job stays green.
  So a forge should require the run's status, and not only a job's.
- **What it needs.** An event that says that a `let` of `main` is over.
- **Test.** None yet.
