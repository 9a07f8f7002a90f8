# upload-from-above-is-missing

Status: fixed
Class: A
Group: 24

- **Found by** a model, as a tester. All three forms showed every time.
- **How it showed:** With `submit --upload ../patches`, a program that names `../patches`, as it does for `run`, finds nothing there. Under `optional: true` or a `try` it succeeds without those files. And a program that names its own `patches` gets the other folder's files. Both exit with 0 and say nothing.
- **Promise:** SVC-9, "A name means the same file in `run` and in `submit`, or the run fails" (`docs/service.md`). The manual does say that such a folder arrives under its last name, but not that the promise ends there.
- **Cause:** `Packing::of_given` in `crates/service/src/given.rs` moves a path from outside to its last name, and the archive doesn't say what it was called. `crates/state/src/enclosure.rs` refuses only links that leave the upload, so a `..` in the program's own path is looked up beside the run's folder, where it is merely missing. `check_grafts_mislead_no_link` guards links to a namesake, but not the program's own paths.
- **Fix:** A source or a sink fails, past any `try`, if a `..` leaves the run's own folder. An upload from outside is refused if its last name is that of anything else in the working directory, which replaces the check of links to a namesake. `absolute-upload-is-missing` is the same mistake for absolute paths.
- **Cost:** A namesake is refused even if the program never means it.
- **Test:** `no_relative_path_leads_out_of_the_runs_folder` and `a_tree_from_outside_is_closed_by_itself` (crates/cli/tests/service/uploads.rs).
