# worker-passes-disk

Status: open
Class: A
Group: 20
Summary: A worker's last item writes 30 MB under `disk: 10MiB`, with exit 0.

- **Found by** a model.
- **How it showed.** A worker's last item writes 30 MB under `disk: 10MiB`, with exit 0. Seen 3 of 3 times.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** `checks/open-bugs/tests/worker-passes-disk`, which is expected to fail.
