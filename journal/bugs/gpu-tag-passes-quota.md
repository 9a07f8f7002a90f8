# gpu-tag-passes-quota

Status: fixed
Class: A
Group: 6

- **Found by** a model.
- **How it showed.** An engine with the tag `gpu` got one of its host's devices, but `--quota gpus:any=N` didn't count it.
- **Cause.** Only the placement on hosts knew what the tag means.
- **Fix.** `Needs::gpu_count` says it once, for hosts, quotas and the rules for idle GPUs.
- **Test.** `checks/cases/gpu-tag-passes-quota`.
