# missed-glob-acts-before-failing

Status: open
Class: A
Group: 22
Summary: A run with many missed globs may act on a stale finding before it fails, and a read by another link isn't compared.

- **Found by** a model, on 0.5.0.
- **More** is in [missed-glob-misses-other-reads](missed-glob-misses-other-reads.md).
- **Test.** None yet.
