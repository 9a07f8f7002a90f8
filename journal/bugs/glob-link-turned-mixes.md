# glob-link-turned-mixes

Status: fixed

Found by a model, testing state.

**How it showed.** If a link such as `current` is turned to a new release between a run and its `resume`, read_files
goes on in the new one, and the run succeeds with files of both.

**Cause.** `read_files` noted only canonical paths, and within a run a file was known only by the spelling or glob that
read it.

**Fix.** The journal has where a glob's fixed folders led, which `resume` and later calls compare. Each file has one
version, by its canonical path, whichever call reads it.

**Test.** `a_link_that_a_glob_went_through_must_not_be_turned` and `a_changed_file_is_noticed_under_another_spelling`,
in `crates/cli/tests/runs/saving/sources.rs`.

**Cost.** A new journal entry, `GlobBase`, and an index entry for each file that is read. Speed not measured.
