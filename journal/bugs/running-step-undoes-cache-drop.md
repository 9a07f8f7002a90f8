# running-step-undoes-cache-drop

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A bad file had got into a step's `cache_folders`, so the operator dropped every entry. A run that had
started from that entry then saved it again, and later runs built with the bad file.

**Cause.** A version was saved whatever had become of its parent.

**Fix.** `drop` changes a note of the step's. A command that started from a version saves neither folders nor a result
if that note has changed since.

**Test.** `checks/cases/running-step-undoes-cache-drop`.

**Cost.** A drop in one scope also costs the saves that are under way in others.
