# search-failure-never-runs-again

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** Each `resume` reported a search's old failure without running the command, or ended as `diverged`.
- **Cause:** As in [search-ships-failed-output](search-ships-failed-output.md).
- **Fix:** The same.
- **Test:** The same.
- **Cost:** The same.
