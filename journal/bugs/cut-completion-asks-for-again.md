# cut-completion-asks-for-again

Status: open
Class: C
Group: 16
Summary: If a root dies while MinIO completes an object, `resume` may ask for `--again` although no reader has taken it, and a service's run then fails. That is rare, unless a proxy hides MinIO's `Server` header (from reading).

- **Found by** a model, as what the fix of [spoilt-upload-asks-for-again](spoilt-upload-asks-for-again.md) left. 0.5.0 made the object again unasked if its bytes were the same, and otherwise ended as `diverged`.
- **Cause.** 1 of 150 cut completions left neither upload nor object, which is what a reader leaves. Under another name, an upload without parts may be one that SeaweedFS has completed.
- **A fix to try.** For a proxy: whether the bucket's list of uploads still has it.
- **Test.** None yet.
