# page-calls-lost-reply-failure

Status: fixed

- **Found by** a model.
- **How it showed.** "Failed" stood beside an approval that was given, or a run that had begun.
- **Fix.** An order that may be repeated is, and one with no reply is said to have none.
- **Test.** "an order whose reply is lost…", in the browser.
