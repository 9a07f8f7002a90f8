# page-shows-own-note-as-error

Status: fixed

- **Found by** a model.
- **How it showed.** A failed step's last line was Offshoot's note about its reports.
- **Fix.** The log doesn't record whose a line is, so the page drops none: last lines in brackets come with the line before them.
- **Test.** "a failed step shows its own last line…", in the browser.
