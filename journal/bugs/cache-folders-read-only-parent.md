# cache-folders-read-only-parent

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** The sources have read-only folders, as those from a module cache or a Nix store do, so the command
begins with `chmod -R u+w`.

**Cause.** Only the folder that moved was opened, and not those that it left and entered.

**Fix.** Those are made writable meanwhile.

**Test.** `checks/cases/cache-folders-read-only-parent`.

**Cost.** None known.
