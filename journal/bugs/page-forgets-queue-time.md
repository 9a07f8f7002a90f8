# page-forgets-queue-time

Status: fixed

- **Found by** a model.
- **How it showed.** After an approval, a run that had been in the queue for 12 s showed 7 ms.
- **Fix.** See [the page and its figures](../rule-page.md).
- **Test.** "the first wait in the queue is still shown after an approval".
