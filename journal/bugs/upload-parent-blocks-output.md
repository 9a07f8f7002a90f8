# upload-parent-blocks-output

Status: open
Class: C
Group: 21
Summary: `tree` is read-only and `tree/out` is writable. With `--upload tree/src`, a service that isn't root fails to write `tree/out/f`, which `run` can. Needs root.

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** `tree` is read-only and `tree/out` is writable. With `--upload tree/src`, a service that isn't root fails
  to write `tree/out/f`, which `run` can. Needs root.
- **Promise.** SVC-9 (docs/service.md: "the same parameters work for `run` and `submit`").
- **Likely cause.** A regression from 7ec0fc23. `Packing::append_to` in crates/service/src/archive.rs sends a parent's mode
  without its other folders. To mend it, add `u+rwx` to the mode of a folder that is only a parent.
- **Test.** `checks/open-bugs/tests/upload-parent-blocks-output`, which is expected to fail.
- **Tried.** Giving such a folder `u+rwx`. That was undone, since it caused `upload-widens-parent-mode`, which is worse.
