# sluggish-store-loses-every-engine

Status: fixed
Class: B
Group: 10

- **Found by** a model, on 0.5.0. With 2 s a request, 17 of 30 runs failed by `--attempts`. 0.4.0 lost no engine.
- **Cause.** A lease counted from before a pulse and two reads, and rounds didn't overlap, so two had to fit in one lease. A pulse was also given up after 2 s.
- **Fix.** Looks and asks begin at a fixed pace, and overlap. See [the rule](../rule-holding-still.md).
- **Test.** `two_seconds_a_request_leave_every_root_sure`, in `custody`. On real processes, 30 runs lost no engine in a minute of that.
