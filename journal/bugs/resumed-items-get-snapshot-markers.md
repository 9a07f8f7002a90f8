# resumed-items-get-snapshot-markers

Status: fixed

- **Found by** a model.
- **How it showed.** In a resumed run of 0.3.0, items of an `each` with `after` still lack an outer source of 1 MiB or more
  that earlier items passed on. Exit 0.
- **Cause.** A run of 0.3.0 kept its snapshots, since its saved results may hold their markers.
- **Fix.** `resume` refuses such a run if its items may pass an outer source on.
- **Test.** `checks/history --upgrade`. Since [the rule for older releases](../rule-older-releases.md), any run with `after` is refused.
- **Cost.** Such a run must be started anew, even if its source is small.
