# unread-repeatable-output-unchecked

Status: fixed

- **Found by** a model.
- **How it showed.** A `repeatable` build is tested by a step that is only `after:` it. The run fails later, a tool changes,
  and `resume` builds again.
- **Cause.** Only readers compared two attempts, and only as far as they had read.
- **Fix.** A `repeatable` command's last checkpoint goes up the tree ahead of its status, and is committed before the command
  runs again. The run ends as `diverged` if the new attempt ends otherwise, and so does each later `resume`. Its log isn't
  compared.
- **Test.** `checks/cases/unread-repeatable-output-unchecked`, and
  `a_once_command_reads_remade_output_only_after_it_has_been_compared` (crates/sim/tests/stories/repeating.rs).
- **Cost.** One more record in the journal for each such command whose output is not tiny. Speed not measured.
