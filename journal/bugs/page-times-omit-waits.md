# page-times-omit-waits

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The page leaves the wait for an approval out of a run's time.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
