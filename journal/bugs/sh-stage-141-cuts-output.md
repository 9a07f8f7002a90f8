# sh-stage-141-cuts-output

Status: fixed

**Found by** a model, testing commands.

**How it showed.** Any status 141 of a pipeline's stage is forgiven, even though its reader is alive and reads to the end: a
script that failed half-way gives a cut-off archive with exit 0.

**Cause.** The wrapper turned every 141 into 0.

**Fix.** It does so only if its own `stdout` is a pipe with no reader. Such a writing end counts as readable, so bash's
`read -t 0` can tell with no helper.

**Test.** Cases in `script::tests::a_pipeline_fails_if_any_stage_does`, in `crates/commands`.

**Cost.** `tee >(head -1) | wc` now fails, as it does in strict bash. Speed not measured.
