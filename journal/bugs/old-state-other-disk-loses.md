# old-state-other-disk-loses

Status: fixed

Found by a model, testing state.

**How it showed.** If an output is on another file system than the state, a restored state folder that predates its
staging area overwrites the acknowledged bytes there, and exits 0 with others.

**Cause.** Only the first staging area is in the journal from the start. An old folder didn't know the second, made an
empty staging file, and renamed it over the acknowledged one.

**Fix.** The first area lists the others in a file, `others`. A starting sink reads that, and also looks in the three
places where an earlier release would have made one.

**Test.** `a_restored_folder_finds_what_was_acknowledged_on_another_disk`, in `crates/cli/tests/runs/saving/disks.rs`.

**Cost.** Four more looks at the disk for each sink. Speed not measured.
