# builders-loss-kills-unrelated-once

Status: fixed
Class: B
Group: 8

- **Found by** a model, in 2 of 30 single kills. A healthy `once` command was stopped, and the run failed.
- **Cause.** The first step of [one-loss-hangs-two-stages](one-loss-hangs-two-stages.md): starting `main` anew stops every engine.
- **Fix.** The same. `main` still starts anew if a rollback really crosses a commit on its way. No seed of 5,500 with faults did that, and nor did a story that tried.
- **Test.** The story `a_lost_builder_leaves_a_once_command_alone`, which failed first.
