# mounted-file-size-is-locators

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** `read("s3://...") | file(name)` has the `size` of its locator, about 60 bytes, if the file also goes
to a command's `mounted`.

**Cause.** Locators passed through `file`, whose header has no size, and the steps that find one measured the locator.

**Fix.** They don't if such a step follows.

**Test.** `checks/cases/mounted-file-size-is-locators`.

**Cost.** That file is laid out whole.
