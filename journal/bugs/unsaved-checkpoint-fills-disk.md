# unsaved-checkpoint-fills-disk

Status: fixed

- **Found by:** a model.
- **How it showed:** A checkpoint that doesn't fit the state's disk leaves its first packs there. They take the room that the
  run's output needs, so the run fails, and so does `resume`.
- **Cause:** Packs were removed only by a later save that succeeded.
- **Fix:** A checkpoint that doesn't fit is given up at once, and the packs that no manifest names are removed.
- **Test:** `checks/cases/unsaved-checkpoint-fills-disk`.
- **Cost:** It isn't tried again if room is made. Its packs take room while it is being tried.
