# fuse-resume-false-diverged

Status: fixed

Found by a model, testing others' leads.

**How it showed.** On a FUSE disk without extended attributes, `resume` after a kill takes an untouched old output for
its own, and ends as `diverged`.

**Cause.** The kept name and the output's name were compared with their change times, of which FUSE showed a stale one.

**Fix.** They are compared without.

**Test.** `an_old_file_that_a_dead_root_has_kept_is_known_though_its_attributes_are_stale`, in
`crates/cli/tests/runs/saving/disks.rs`.

**Cost.** None.
