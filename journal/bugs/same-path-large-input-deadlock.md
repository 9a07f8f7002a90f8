# same-path-large-input-deadlock

Status: open
Part: 2
Summary: Two runs with `same_path` steps can deadlock if the input that waits is over half of the free disk.

- **Found by** a model, as what remains after the fix of [same-path-wait-fills-disk](same-path-wait-fills-disk.md).
- **How it showed.** Two runs with `same_path` steps can deadlock if the input that waits is over half of the free disk.
- **Cause.** A step takes its path before its input has come, so it can hold that while its producer waits for another.
- **Tried.** Nothing was built. Taking the path only once the `files` are all aside needs the room twice, so inputs that fit
  today wouldn't. Taking it once they have begun misses `concat(sources, build.files)`. Neither helps `stdin` or `pipes`,
  which a command may not wait for.
  Having the holder give its path up needs a running command to be killed for another run's sake, which a `once` or
  `live` one can't be.
- **Test.** `checks/open-bugs/tests/same-path-large-input-deadlock`, which is expected to fail.
- **Cost.** None.
