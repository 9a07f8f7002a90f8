# worker-passes-disk

Status: fixed
Class: A
Group: 20

- **Found by** a model.
- **How it showed.** A worker's last item wrote 30 MB under `disk: 10MiB`, with exit 0.
- **Cause.** After an item that had succeeded, its folder was measured only if 250 ms had passed since the last time.
- **Fix.** It is measured after every item.
- **Cost.** On an engine that asks for `disk`, each item takes a walk through its worker's folder.
- **Test.** `checks/cases/worker-passes-disk`.
