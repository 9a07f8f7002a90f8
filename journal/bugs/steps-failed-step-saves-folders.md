# steps-failed-step-saves-folders

Status: fixed

**Found by** a model, testing commands.

**How it showed.** With `steps` and `check: false`, only the last step's status counts as the exit: a failed build's
half-written file is saved in `cache_folders`, and the next run ships it with status 0.

**Cause.** Only the last step's status was looked at, in four places that each had their own idea of success.

**Fix.** `conclude_step` gives one verdict for each step. Folders are saved only if every status was 0. `emit` never gives
what a failed step left unfinished, and `keep` requires nothing after one.

**Test.** `attempts::lasting::folders_are_saved_only_if_every_step_exits_with_0`, in `crates/cli/tests/runs`. Also
`emitted::a_failed_steps_last_file_is_not_given_though_a_later_step_succeeds`.

**Cost.** None known. Speed not measured.
