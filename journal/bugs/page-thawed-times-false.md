# page-thawed-times-false

Status: fixed

- **Found by** a model.
- **How it showed.** A command that outlived its root showed as 1 ms, after a wait for an engine of 8 s.
- **Fix.** See [the page and its figures](../rule-page.md).
- **Test.** "a thawed command is timed from its first start".
