# page-lacks-failing-line

Status: fixed

- **Found by** a model.
- **How it showed.** The middle of a `stdout` of 1.3 MB that was piped elsewhere wasn't in the failed command's log.
- **Cause.** Only its first 256 KiB and last 16 KiB were kept, since every command that prints text pays for that.
- **Fix.** The first 4 MiB are kept, from an allowance of each engine: 16 MiB, which comes back at 4 MB a second. That bounds
  what commands that print data pay. Past either limit the middle is still left out, and the log says so.
- **Test.** "a search finds the failing line…", in the browser.
- **Cost.** At most that allowance in writes to the scratch disk. It wasn't timed.
