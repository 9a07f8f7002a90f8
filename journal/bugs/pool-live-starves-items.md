# pool-live-starves-items

Status: open

- **Found by** a model, testing the core's fixes. `7c2986b` has it too.
- **How it shows.** In a named pool whose slots are held by `live` or unchecked commands, the items of an `each` that reads them never start,
  so the run hangs.
- **Cause.** Only a direct reader of such a command may share its slot. An item that was cut from its output isn't known as one.
- **Tried.** A fix was begun that marks such items and lets them share the slot after a lease. Its case passed, but no seeds were run on it, so it isn't in.
- **Test.** `checks/open-bugs/tests/pool-live-starves-items`, which is expected to fail.
