# stalled-files-get-no-slot

Status: fixed
Class: C
Group: 18

- **Found by** a model, in 9 of 13 runs. 0.5.0 showed it in none of 7.
- **How it showed.** 12 MB of builds and packs with `stop_early`, on `pool(size: 1, slots: 2)` with `--memory 64MiB --spool 24MiB`,
  took 15 s for 1. Both slots were idle.
- **Cause.** Whether a command's files can wait without a slot was judged only when more of them came. If other streams took
  the room afterwards, its `filter` stopped, and nothing judged again.
- **Fix.** The review of stalled streams judges again (`follow_stalled_input`).
- **Left.** [short-spool-idles-last-slot](short-spool-idles-last-slot.md).
  In the simulator, 48 builds and 48 packs with `stop_early` on six slots, with data of about the size of the spool, start their first pack at 23 s
  with or without the fix. The builds need 8 s. That is untraced.
- **Test.** `checks/cases/stalled-files-get-no-slot`.
