# sorted-hard-links-become-copies

Status: open
Class: A
Group: 21
Summary: Hard links that a `sort_by` puts before their first name, or whose first name a `filter` drops, are saved and packed as separate copies, though they stay together. Exit 0.

- **Found by** a model.
- **How it showed.** Hard links that a `sort_by` puts before their first name, or whose first name a `filter` drops, are
  saved and packed as separate copies, though they stay together. Exit 0.
- **Likely cause.** a link is known only by `same_as`, the path of its first name. `tar`
  (crates/builtins/src/files/tar/mod.rs:134) links only to that path, and doesn't note a link that it has packed as a copy.
  `write_files` and a command's folder act alike.
- **Elsewhere.** not looked for beyond those three.
- **Tried.** Nothing yet.
- **A fix to try.** key on `same_as`, or else the file's own path, together with the content. Let the first of a group that
  comes hold the content.
- **Test.** `checks/open-bugs/tests/sorted-hard-links-become-copies`, which is expected to fail.
