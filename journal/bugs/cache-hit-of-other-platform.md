# cache-hit-of-other-platform

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** In a mixed fleet, a cached command with no `os` or `arch` is looked up as for the last engine seen
  (docs/cache.md). Not tried: it takes a second architecture.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
