# spare-copy-reruns-command

Status: fixed

Found by a model, with the simulator (seed 701800558).

**How it showed.** A run hung with every step finished. More often, a finished command just ran again. If an `each` on
another engine had made files of its output, those were acknowledged and then made anew (seed 700035914). On real
processes, `7c2986b` ended as `diverged` when that engine's spool files were emptied 0.7 s after the command's end, and the
fixed code succeeded with one attempt. Killing the engine instead did no harm to either.

**Cause.** A copy that is made only to save work is a reader like any other. When a page of its data was lost, it had the
command run again, although that was committed and one of its readers was frozen. No cut could agree after that.

**Fix.** Nothing is made again for such a copy. It is given up.

**Test.** `a_copy_that_only_saves_work_is_given_up_when_its_data_is_lost`, in `crates/sim/tests/stories/remaking.rs`, and
`a_command_whose_items_are_acknowledged_does_not_run_again_for_its_copy`, in `discarded.rs` beside it.

**Cost.** That command isn't settled early, so a later fault may run it again.
