# resumed-items-get-snapshot-markers

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** In a resumed run of 0.3.0, items of an `each` with `after` still lack an outer source of 1 MiB or more
  that earlier items passed on. Exit 0.
- **Likely cause.** not traced. The fix is in the compiler, and a run of 0.3.0 seems to keep its old plan.
- **Tried.** Nothing yet.
- **A fix to try.** give the source as a stream there too, or refuse to resume just such programs (the script must then
  accept a refusal).
- **Test.** `checks/open-bugs/tests/resumed-items-get-snapshot-markers`, which is expected to fail.
