# shared-edit-keeping-time-unnoticed

Status: fixed
Class: A
Group: 4

- **Found by** a model.
- **How it showed.** As root, `cp --preserve=timestamps` overwrote a `shared` file with as many bytes. Later items read that.
- **Cause.** Only size, time and mode were compared, since each new link moves the time of change.
- **Fix.** The engine has the kernel report each write to each file, under any name. Where it can't have such a watch
  [within its share](shared-files-take-all-watches.md), content is compared after each command.
- **Left.** [shared-mapped-edit-keeping-time](shared-mapped-edit-keeping-time.md).
- **Cost.** One watch for each file, once on each engine. Without it, each command is followed by a reading of the whole tree.
- **Test.** `checks/cases/shared-edit-keeping-time-unnoticed`, and
  `nothing_is_given_after_a_write_to_a_shared_file_that_keeps_its_outline` in `crates/commands/tests/commands/wholeness.rs`.
