# glob-sees-unmarked-engine-folder

Status: fixed

- **Found by** a model, from a test that failed once.
- **How it showed.** With `--scratch` inside a globbed folder, a wildcard now and then gave a new engine's folder as an empty one.
- **Cause.** That folder is made a moment before it is marked as Offshoot's own.
- **Fix.** The run's scratch folder, which holds it, is marked before anything is read.
- **Test.** `a_wildcard_packs_no_engines_folder_that_is_yet_to_be_marked`, in `crates/cli/tests/runs/contract/trees.rs`.
- **Cost.** One more empty file for each root. Speed not measured.
