# cache-drop-leaves-content

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A password has got into a step's `cache_folders`, so its owner runs `cache drop --all`. The machine's
own copy stays, in plain text.

**Cause.** `drop` touched only the cache itself.

**Fix.** It also removes this machine's idle copies of those steps' folders and of those results.
`cache-drop-leaves-other-hosts` is what is left.

**Test.** `checks/cases/cache-drop-leaves-content`.

**Cost.** A step that has other versions fetches them again.
