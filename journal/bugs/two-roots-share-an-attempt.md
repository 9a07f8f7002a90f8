# two-roots-share-an-attempt

Status: fixed
Part: 3
Summary: A paused root wakes just before its successor's fence, and starts a command. The successor logs that command under the same attempt, so the log shows one attempt with its first lines twice.

- **Found by** `checks/replicas --seed 4749`, after a machine was paused for 5 s.
- **Cause.** A root numbers its attempts from a copy of the log, which its service makes before the root has fenced anyone.
- **Fix.** After its fence, a root sends one empty record. No earlier root adds to the log after that, and the root learns
  the attempts in the segments that it had to pass over. It costs a later root one request.
- **Left.** An attempt that printed nothing may still share its number, in the events alone.
- **Test.** `an_attempt_that_a_woken_root_logs_just_before_the_fence_keeps_its_number_to_itself`.
