# two-runs-mix-folder

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A run is held up while it gives its files their names. A newer run saves the same tree and exits with 0.
  The older one then replaces most of the newer one's acknowledged files.
- **Cause:** A run looked for a rival when it prepared a commit, and not again before the renames.
- **Fix:** It looks before it replaces each file of another run, under a lock on that one name which its own successor shares. A
  free name is taken with a rename that replaces nothing.
- **Test:** `a_run_that_is_held_up_among_its_renames_leaves_a_newer_tree_whole` (crates/cli/tests/runs/saving/rivals.rs).
- **Cost:** Some ten more system calls for each replaced file. Speed not measured.
