# slow-follower-sees-no-more

Status: fixed

- **Found by:** a model, reading the code. No release had it.
- **How it showed:** A reader of an endless run's reports in a bucket could be told for ever that there was nothing new, if their
  start had moved past it while it paused.
- **Cause:** A listing from an offset left out all that followed a later start, which looked like the end.
- **Fix:** It takes all that follows without a gap. If its own next byte has gone, that is an error, and the client asks again.
- **Test:** `a_reader_behind_a_moved_start_carries_on_or_learns_of_the_gap`.
