# cancel-waits-for-disk-sync

Status: fixed
Part: 3
Summary: Cancelling a run whose running command has `cache_folders` waits for a sync of the whole scratch disk, which on a busy disk takes longer than `--lease` and `--grace`.

- **Found by** a model. At a load of 290, `checks/history --seed 6` broke `cancel_is_prompt`: 4.5 s from the last command's stop to `run_finished`, with a lease of 1 s.
- **Cause.** A stopped command's folders are kept for its next attempt. `Drop for Visit` calls `put_away`, whose `confirm_hashes` is a `syncfs`, and so waits for every
  other program's writes too. The root waits for that without limit if the command was its own, and otherwise for its local engine's exit. The code is in 0.4.0 too.
- **To see it.** Run a sleeping command under `strace -f --seccomp-bpf -e trace=syncfs -e inject=syncfs:delay_enter=12s`, and cancel it. With `cache_folders` that
  took 12.3 s on the root and 12.1 s on an engine. Without them it took 0.14 s. The first record has no system calls, so it only fits this cause.
- **Whether it must wait.** No. The sync guards only this machine's copy, which is never needed: a write that the disk refuses later leaves a file's stamp as it was.
  A stopped command could sync just the files that it changed, or keep only the hashes of those that it left untouched. Skipping the sync and keeping all hashes would be wrong.
- **Fix.** Each hash says whether its file was synced. A stopped command keeps only those, so the rest are laid out again from the host's store or
  the cache. The format of a slot's hashes is new, so that happens once to all of an older slot. [cancel-waits-for-folders-save](cancel-waits-for-folders-save.md) is left.
- **Test.** `a_cancelled_command_with_cache_folders_waits_for_no_sync_of_the_whole_disk` failed before, and `only_files_that_are_untouched_since_a_sync_count_as_synced`.
