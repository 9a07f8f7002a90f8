# sorted-hard-links-become-copies

Status: fixed
Class: A
Group: 21

- **Found by** a model.
- **How it showed.** Hard links that a `sort_by` puts before their first name, or whose first name a `filter` drops, are
  saved and packed as separate copies, though they stay together. Exit 0.
- **Likely cause.** a link is known only by `same_as`, the path of its first name. `tar`
  (crates/builtins/src/files/tar/mod.rs:134) links only to that path, and doesn't note a link that it has packed as a copy.
  `write_files` and a command's folder act alike.
- **Elsewhere.** not looked for beyond those three.
- **Fix.** The names of a file are a group, and whichever comes first holds the content ([rule-trees](../rule-trees.md)). `inside` had the same fault when the first name was outside its folder. A stored run of 0.5.0 that uses `tar` or `inside` is refused.
- **Test.** `checks/cases/sorted-hard-links-become-copies`.
