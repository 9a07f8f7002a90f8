# busy-mirror-waited-for-each-call

Status: fixed

- **Found by:** a model.
- **How it showed:** While another run is stuck with a mirror, every read_git of that repository waits 15 s, one after another.
- **Cause:** Each call began a new wait, inside one of 16 locks that all repositories shared.
- **Fix:** Each repository has a lock of its own. Once a wait has been in vain, no call waits until one has found the mirror
  free.
- **Test:** `a_busy_mirror_is_waited_for_once` (crates/sources/src/git/mirror.rs).
- **Cost:** None.
