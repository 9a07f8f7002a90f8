# sandbox-misses-mounts-in-etc

Status: fixed

- **Found by** a model.
- **How it showed.** A machine has a mount below /etc, as a volume with settings or certificates is. A sandbox sees what lies
  beneath that mount, so its command works without those files, with exit 0.
- **Cause.** An overlay leaves out the mounts below its layers.
- **Fix.** They are bound over it, read-only.
- **Test.** `checks/cases/sandbox-misses-mounts-in-etc`.
- **Cost.** None known. Time was not measured.
