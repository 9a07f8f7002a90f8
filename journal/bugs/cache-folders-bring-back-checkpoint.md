# cache-folders-bring-back-checkpoint

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A command's `checkpoint` lies in one of its `cache_folders`. The next run, with other inputs, finds
the last run's checkpoint there, carries on from it, and gives the last run's result.

**Cause.** All that was in the folders came back.

**Fix.** What `checkpoint` matches is withheld.

**Test.** `checks/cases/cache-folders-bring-back-checkpoint`.

**Cost.** None known. Speed not measured.
