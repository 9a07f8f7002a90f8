# failed-chain-reddens-earlier-jobs

Status: open
Part: 3
Summary: If a command of a chain on a named pool fails, the pipeline's jobs before it get the status `error`, though they have succeeded.

- **Found by** a model, trying pipelines against Gitea.
- **How it showed.** Of four `let`s that each wait for the one before on one pool, the last exits with 1. The first three end as "the
  run ended before this job did", also with `keep-going`.
- **Likely cause.** The chain is one step of the outermost plan, and a job succeeds only if all such steps are sound
  (crates/core/src/execution/jobs.rs).
- **Tried.** Nothing yet.
- **Test.** None yet.
- **Cost.** None.
