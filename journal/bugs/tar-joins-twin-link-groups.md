# tar-joins-twin-link-groups

Status: open
Class: C
Group: 21
Summary: Two commands each keep a hard-linked file with the same bytes, mode and first name, and a `filter` or `inside` drops that name. `tar()` then packs the two as one file with several names. If their times are equal too, so do `tar(times: true)`, `write_files` and a command's folder. The bytes are right.

- **Found by** a model, which fixed [twin-link-groups-joined](twin-link-groups-joined.md). 0.5.0 made copies of all such names.
- **Cause.** Nothing in a file's header always tells its source. Times can't stand in for that in `tar()`, whose bytes mustn't depend on them.
- **A fix to try.** Have the compiler note the item on files that go to `tar` or `write_files`, and make it part of a group's key.
- **Test.** `checks/open-bugs/tests/tar-joins-twin-link-groups`, which is expected to fail.
