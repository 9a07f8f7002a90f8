# follower-thaws-after-repeatable-rerun

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** After the loss of a root, a `repeatable` command runs again, and empties a table as it starts. Its
  reader is thawed halfway instead of being started again, so the rows that it had added are gone, with exit 0.
- **Likely cause.** crates/core/src/execution/command/thawing.rs:62 compares stamps, and a `repeatable` command has none.
- **Elsewhere.** (from the journal) recovery leaves such a command's live readers alone too, which docs/storage.md says.
- **Tried.** Nothing yet.
- **A fix to try.** don't thaw a command if one that it reads from has started again. Otherwise the manual must say that
  `repeatable` covers effects too.
- **Mind.** a `repeatable` command also runs again with no fault, for a late reader, so its finished followers must stay
  finished. The story `a_live_command_keeps_what_it_sent_to_a_root_that_was_gone` needs a `live` reader of `repeatable`
  commands to thaw.
- **Test.** `checks/open-bugs/tests/follower-thaws-after-repeatable-rerun`, which is expected to fail.
