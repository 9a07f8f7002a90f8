# paused-pull-blocks-other-runs

Status: fixed

- **Found by:** a model.
- **How it showed:** A run that is paused in the middle of a pull, as by Ctrl-Z, makes every other run that needs the layer wait
  for ever.
- **Cause:** A pull waited for the layer's lock without limit.
- **Fix:** The holder moves the lock's time on each second. After 10 s without that, the next pulls into a folder of its own.
  The first to finish names the layer.
- **Test:** `checks/cases/paused-pull-blocks-other-runs`.
- **Cost:** A thread for each pull.
