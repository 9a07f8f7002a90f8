# emit-narrow-folder-mode

Status: open

- **Found by** a model, as what remains after the fix of [emit-refuses-tar](emit-refuses-tar.md).
- **How it shows.** `emit` may give a folder the narrower mode that it had while `tar x` filled it.
  One try to show it on real processes failed, so it has no test.
- **Tried.** Nothing beyond that fix.
