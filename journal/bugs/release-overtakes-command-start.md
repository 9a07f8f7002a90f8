# release-overtakes-command-start

Status: fixed

- **Found by** a model, from a test that failed once on a loaded machine.
- **How it showed.** A short command on an engine below another had no `command_started` or `command_finished` event, and no note for the
  cache or `--reuse`. Its output was whole.
- **Cause.** The engine tells the root of its commands, and its parent tells the root to let it go. The root heard it out only if it
  already knew of a command there, but the parent's word can overtake that of the start too.
- **Fix.** The root hears out every engine that another lets go, and takes word of a start from it.
- **Test.** `a_command_is_heard_of_although_its_engines_release_overtakes_all_word_of_it`, in `crates/sim/tests/stories/endings.rs`.
- **Cost.** One more message each way when such an engine ends. Its commands' events may follow its `engine_finished`. Speed not measured.
