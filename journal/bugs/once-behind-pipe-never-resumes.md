# once-behind-pipe-never-resumes

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A failure under `keep_going` beside such a pipeline ended the run, and each `resume`, with "is
  wanted before it has been stored".
- **Cause:** As in [once-behind-pipe-hangs](once-behind-pipe-hangs.md).
- **Fix:** The same.
- **Test:** The same.
- **Cost:** The same.
