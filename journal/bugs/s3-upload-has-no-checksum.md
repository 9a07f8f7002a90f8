# s3-upload-has-no-checksum

Status: fixed

- **Found by** a model, testing 0.4.0.
- **How it showed.** A byte changed on its way to the store, and the object was acknowledged.
- **Fix.** Every body has a `Content-MD5`. See [the rule for stores](../rule-stores.md).
- **Test.** `checks/cases/s3-damage-on-the-way`.
