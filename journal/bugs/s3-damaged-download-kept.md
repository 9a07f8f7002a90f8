# s3-damaged-download-kept

Status: fixed

- **Found by** a model, testing 0.4.0.
- **How it showed.** A byte changed on its way from the store. A command got it, and so did the next run's.
- **Fix.** A whole download is compared with the store's checksum. See [the rule for stores](../rule-stores.md).
- **Test.** `checks/cases/s3-damage-on-the-way`.
