# cache-hit-of-other-platform

Status: fixed

- **How it showed.** After a fleet's hosts are replaced by another kind, a cached command with no `os` or `arch` still gets the old
  ones' result.
- **Fix.** See [the rule for caches](../rule-caches.md).
- **Test.** `checks/cases/cache-hit-of-other-platform`.
