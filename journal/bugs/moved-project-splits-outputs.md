# moved-project-splits-outputs

Status: fixed

Found by a model, testing state.

**How it showed.** If a project's folder is renamed with its `.offshoot`, `resume` makes the old folder again in
silence, and exits 0 with half of the outputs in each.

**Cause.** Nothing checked that the working directory was still there, and sinks make missing folders.

**Fix.** `resume` of a local state refuses while it is missing, and says how to go on. It warns if a folder with outputs
has gone. A state in object storage is meant to move, and isn't refused.

**Test.** `a_run_whose_folder_has_moved_is_refused_until_it_is_back`, in `crates/cli/tests/runs/saving/reopening.rs`.

**Cost.** A run that uses only absolute paths needs its working directory to be made again.
