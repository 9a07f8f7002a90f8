# page-drops-reason-for-wait

Status: fixed

- **Found by** a model.
- **How it showed.** A run whose steps had no engine said only "running".
- **Fix.** The page shows the status's reason for each such wait.
- **Test.** "a command's steps are in one log, and a request for an engine…", in the browser.
