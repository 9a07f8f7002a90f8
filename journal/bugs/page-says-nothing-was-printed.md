# page-says-nothing-was-printed

Status: fixed
Class: A
Group: 14

- **Found by** a model, on 0.5.0.
- **How it showed.** A tolerated shard that had piped 5,000 lines to another step had "Nothing was printed."
- **Cause.** The page took an empty log for no output, which nothing records.
- **Fix.** It says that nothing was logged, and when a `stdout` that is read gets logged. So does a search that finds nothing. Logging a tolerated
  command's `stdout` would have left the claim false of every command that succeeds.
- **Test.** `truths.js`, in Chromium.
