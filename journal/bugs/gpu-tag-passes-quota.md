# gpu-tag-passes-quota

Status: open
Part: 3
Summary: An engine with the tag `gpu` gets one of its host's devices, but `--quota gpus:any=N` doesn't count it.

- **Found by** a model.
- **How it showed.** An engine with the tag `gpu` gets one of its host's devices, but `--quota gpus:any=N` doesn't count it.
- **Likely cause.** crates/fleet/src/messages.rs:162 looks only at `gpus`, while
  crates/orchestrator/src/backend/hosts/placement.rs:45 gives a device for the tag.
- **Elsewhere.** `Needs::has_gpus` (crates/graph/src/needs.rs:61), so such engines also lack what GPU-2 and GPU-3 promise
  (read).
- **Tried.** Nothing yet.
- **A fix to try.** Count the tag as `gpus: 1` wherever it gives a device.
- **Test.** `checks/open-bugs/tests/gpu-tag-passes-quota`, which is expected to fail.
