# own-output-changes-glob

Status: fixed

- **Found by** a model, testing sources and sinks.
- **How it showed.** An empty folder stopped being a match once the run's own sink had put a staging file or an excluded
  output in it. An archive varied, and a second call with the glob failed the run.
- **Cause.** Any entry made a folder full.
- **Fix.** Offshoot's own names don't count. The run journals each folder that a glob gives as empty, and that stays so
  while nothing in it matches. Calling every folder of excluded files empty was rejected, since other programs would gain
  items. A sink that doesn't depend on the glob can still get there before its first listing.
- **Test.** `meanings::globs::an_empty_folder_stays_a_match_when_the_run_has_put_excluded_files_in_it`, in
  `crates/cli/tests/runs`.
- **Cost.** A journal entry for each empty folder, and a look-up for each other. Speed not measured.
