# mounted-ties-give-stale-hit

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A cached `make` gets `mounted` objects with their tied times, but its key says that they have none.
Once `parser.y` is the newer, the run takes the result in which `parser.c` wasn't made anew, and exits with 0.

**Cause.** A mounted file had its object's time, and not the one that the key takes it to have.

**Fix.** It has the time that its stub was laid out with.

**Test.** `checks/cases/mounted-ties-give-stale-hit`.

**Cost.** None known.
