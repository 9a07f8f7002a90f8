# try-widest-one-time-urls-used-up

Status: open
Class: C
Group: 23
Summary: An `each` that reads one-time URLs inside a `try` fails the run with 410 if it is wider than `--memory` has MiB.

- **Found by:** a model, from a gap that the fix of [try-many-one-time-urls-used-up](try-many-one-time-urls-used-up.md) left.
- **How it shows:** An `each` that reads one-time URLs in a `try` fails with 410 if it is wider than `--memory` has MiB.
- **Cause:** The oldest answers are dropped, since nothing tells one whose read will come from one whose read was skipped.
- **Tried:** A look that waits for room was built and undone. Each waiting look holds a thread, and the reads queue behind
  them, so a width of 500 stood still for over 10 s. Having the core admit looks by memory was weighed: many `try`s outside an
  `each` would then end as `over_limit`. Sparing young answers was weighed and not built: a fast `each` that skips its reads
  would keep connections without bound.
- **Test:** `checks/open-bugs/tests/try-widest-one-time-urls-used-up`, which is expected to fail.
