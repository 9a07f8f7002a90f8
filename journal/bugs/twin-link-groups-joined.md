# twin-link-groups-joined

Status: fixed
Class: B
Group: 21

- **Found by** a model, which tested [rule-trees](../rule-trees.md). That change brought it, so no release has it.
- **Showed.** Items each made a file with the same bytes and the same first name, which a `filter` or `inside` dropped. `write_files`
  and `tar(times: true)` made them one file, with the first one's time.
- **Cause.** A group was known by its first name, mode and content, which two sources may share.
- **Fix.** Its time counts too, as it did in a command's folder. What that leaves is [tar-joins-twin-link-groups](tar-joins-twin-link-groups.md).
- **Test.** `checks/cases/twin-link-groups-joined`.
