# s3-hidden-object-never-remade

Status: open

- **Found by:** a model, testing files and object storage.
- **How it shows:** If a clean-up removes the hidden `.offshoot-` objects of an interrupted run, every `resume` fails, though the
  command that made them could run again.
- **Cause:** A settled copy holds only a locator, and a failure to copy from it takes nothing back.
- **Tried:** Nothing was built. The failure would have to take a settled command back, which is a new rule of recovery.
- **Test:** `checks/open-bugs/tests/s3-hidden-object-never-remade`, which is expected to fail.
