# spare-spool-files-crowd-outputs

Status: fixed

- **Found by** `a_run_whose_end_frees_the_room_that_it_lacked_waits_without_its_finally`, on a starved machine.
- **How it showed.** A sort that fits a disk of 64 MiB ended as `over_limit`.
- **Cause.** The first guess, that a lagging sort spools its input, was wrong. Work that has been slow keeps its *output* in case
  a copy is worth making. With a pause of 3 s in the command, the sort's files took 35 MiB, the spool 21 and the output 14. The
  spool stopped at 15 MiB to leave room, but kept the files of the pages that it then dropped, for later ones. That left 1 MiB to spare.
- **Fix.** A spool that has crowded its disk keeps no spare files. That test's disk now has room for a slow run too, since
  what it checks is the wait.
- **Test.** `one_that_has_crowded_its_disk_gives_back_all_that_it_drops`, in `crates/engine/src/spool/mod.rs`.
