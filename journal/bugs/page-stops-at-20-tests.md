# page-stops-at-20-tests

Status: fixed

- **Found by** a model.
- **How it showed.** The failed tests ended in "And 5 more".
- **Fix.** Those words lead to the step's reports.
- **Test.** "the failed tests past the twentieth…", in the browser.
