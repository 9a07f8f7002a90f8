# store-lends-file-mounted-elsewhere

Status: fixed

- **How it showed.** A container that outlives its command, and has one of that command's input files mounted, overwrites that input
  of a later run.
- **Fix.** See [the rule for caches](../rule-caches.md).
- **Test.** `checks/cases/store-lends-file-mounted-elsewhere`.
