# finally-source-blocks-next-clean-up

Status: fixed

- **Found by** a model.
- **How it showed.** A command makes a cluster and notes its name in a file, which `finally` reads to delete it. The tests
  fail, and `finally` cleans up. `resume` makes another cluster and passes, but its `finally` is held to the file as the
  first one read it. It fails before it deletes anything, and neither `resume` nor `cancel` can ever run it.
- **Cause.** What `finally` read was journalled with what `main` read.
- **Fix.** `finally` has identities of its own, which start empty and aren't journalled. It keeps the commit to which `main`
  resolved a revision, and shares `main`'s scan of a large glob.
- **Test.** `each_time_it_reads_its_sources_afresh` (crates/cli/tests/runs/contract/clean_up.rs).
