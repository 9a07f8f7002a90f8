# killed-roots-pass-cache-limit

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A root that is killed while a cached command prints leaves its unfinished entry in the cache's
folder. For a day that counts toward no limit, and neither later runs nor `cache drop --all` remove it.

**Cause.** Unfinished entries were removed only after a day.

**Fix.** Their writers lock them, and any listing removes those that nobody has locked.

**Test.** `checks/cases/killed-roots-pass-cache-limit`.

**Cost.** None known.
