# exclusion-drops-second-file

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** An exclusion names one file by its whole path. Another file, one folder deeper, is left out as well,
  with no message.
- **Likely cause.** (read) crates/filetree/src/glob.rs:173 compiles both readings.
- **Elsewhere.** not tried: an excluded folder, such as `site/static`.
- **Tried.** Nothing yet.
- **A fix to try.** fail if the two readings each match a file that the other doesn't, and give a spelling for each. Don't
  just choose one: that would ship a file that somebody meant to keep out.
- **Test.** `checks/open-bugs/tests/exclusion-drops-second-file`, which is expected to fail.
