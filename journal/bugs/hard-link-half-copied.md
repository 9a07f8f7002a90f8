# hard-link-half-copied

Status: fixed

Found by a model, testing state.

**How it showed.** A hard link that `write_files` saves on a volume below its folder is copied there only after the
commit. If that copy is cut short, `resume` publishes the half as the whole and exits 0.

**Cause.** A hard link was made in the staging folder, which across volumes meant a copy there and another back, after
the commit. The next root trusted whatever had the copy's name.

**Fix.** The link is made beside its place, so two names on one volume are one file. A copy is always made afresh, and
synced before it is named. Recovery carries bodies over again.

**Test.** `a_hard_link_on_a_volume_below_the_folder_takes_no_room`, in `crates/cli/tests/runs/saving/links.rs`.

**Cost.** None.
