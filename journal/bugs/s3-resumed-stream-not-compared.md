# s3-resumed-stream-not-compared

Status: fixed

- **Found by:** a model, testing the rule for stores.
- **How it showed:** A byte of a long download changed on its way, and its engine or root was then killed. The run carried on, wrote the
  wrong byte, and exited with 0.
- **Cause:** A checkpoint had the offset, and not the running hash.
- **Fix.** It has both. See [the rule for stores](../rule-stores.md#tried-independently).
- **Test.** `checks/cases/s3-damage-on-the-way`.
