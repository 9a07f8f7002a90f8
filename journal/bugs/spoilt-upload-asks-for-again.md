# spoilt-upload-asks-for-again

Status: fixed
Class: C
Group: 16

- **Found by** a model, as a tester of [the rule](../rule-objects.md), in 1 of 10 runs on MinIO whose root was killed three times. It was never released.
- **How it showed.** With no reader at all, `resume` stopped for `--again`. A service's run would have failed for its root's death.
- **Cause.** MinIO drops an upload's parts if the connection breaks during its completion. Of 150 completions that were cut within 20 ms, 72 were done, 3 had no effect, 74 left the upload with no parts, and 1 left nothing.
- **Fix.** On MinIO, an upload that is still there was never completed. It is aborted, noted as spoilt, and made again. SeaweedFS shows a completed upload in the same way, so the store must name itself. What is left is [cut-completion-asks-for-again](cut-completion-asks-for-again.md).
- **Test.** `taken_objects.rs`.
