# resumed-folder-stays-open

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A root is killed between making a folder of a tree and giving it its mode. `resume` takes it for one from
  before the run, so with a umask of 002 it stays writable by the group. A run without the kill closes it.
- **Cause:** A folder was made with the default mode, and the next root took it for a shared one.
- **Fix:** `mkdir` is given the mode.
- **Test:** checks/cases/resumed-folder-stays-open.
- **Cost:** Not measured.
