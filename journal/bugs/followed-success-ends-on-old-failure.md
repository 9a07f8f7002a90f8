# followed-success-ends-on-old-failure

Status: open
Part: 3
Summary: For a run that failed, was resumed and succeeded, `submit --run` prints "The run ended as `failed`" and no word of the success. Its exit code and download are right.

- **Found by** a model.
- **How it showed.** As in the summary.
- **Cause.** It prints the whole of the run's `stderr`, which has every root's ending, and a success adds no line
  (`wait` in crates/cli/src/commands/submit.rs).
- **Tried.** Nothing yet.
- **A fix to try.** With `--run`, end by saying that the run has succeeded.
- **Test.** None yet.
- **Cost.** None.
