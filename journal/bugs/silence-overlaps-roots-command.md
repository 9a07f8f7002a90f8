# silence-overlaps-roots-command

Status: fixed

- **Found by** [a check of take-overs](../promise-check-of-take-overs.md), before any release had it.
- **How it showed.** A run has engines, and a command with no `on` around it. Its root's host is cut off. Two attempts at that command overlapped by
  0.6 to 0.9 s, and by 3 to 5 s if the root then froze. So did those of a `live` command with `restart`.
- **Cause.** A successor counts its wait from the last [pulse](../pulses.md). Engines' leases do too, but the root gives its own guard a whole lease at each beat.
- **Fix.** A root whose program has such a command names no machine in the journal, so its successor waits for a whole lease, as before pulses.
- **Cost.** Those runs start again after two leases, not one. The cure for [replaced-roots-command-overlaps](replaced-roots-command-overlaps.md) would win that back.
- **Test.** `the_silence_of_a_lost_host_does_not_count_if_its_root_had_commands`.
