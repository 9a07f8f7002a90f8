# refused-copy-harms-live-run

Status: fixed

- **Found by:** a model, testing state. A model worked on the fix.
- **How it showed:** The refused resume of a copied state emptied the live root's `--scratch`, or removed its empty staging
  file.
- **Cause:** The scratch folder was named by the run's id alone, and the staging file was removed without its lock.
- **Fix:** The name has a hash of the state's place. A sink spares a file whose lock it lacks.
- **Test:** `the_resume_of_a_copy_leaves_the_live_roots_scratch_folder_alone` (crates/cli/tests/service/endings.rs).
- **Cost:** What a killed root of an earlier release left in a `--scratch` is no longer removed by a resume.
