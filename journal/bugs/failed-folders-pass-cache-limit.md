# failed-folders-pass-cache-limit

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** What a failed command leaves in its `cache_folders` stays on the machine, and is counted as the size
that they had before it ran. So a machine's copies pass --cache-limit by any amount, and later runs don't trim them.

**Cause.** Only a success measured the folders.

**Fix.** They are measured whenever they are put away, and removed if they can't be.

**Test.** `checks/cases/failed-folders-pass-cache-limit`.

**Cost.** A failed command's new files are hashed too. Speed not measured.
