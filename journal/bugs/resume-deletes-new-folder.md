# resume-deletes-new-folder

Status: fixed

Found by a model, testing others' leads.

**How it showed.** If a root dies while it names files, and a folder is then made at one of their paths, `resume`
deletes that folder with all that it holds, and exits 0.

**Cause.** Whatever had come to a path was moved into the staging area as an old file, and success removed the area.

**Fix.** A folder is never moved, and recovery refuses it before it shows anything.

**Test.** `a_folder_that_has_come_in_the_way_stays`, in `crates/cli/tests/runs/saving/naming.rs`.

**Cost.** None.
