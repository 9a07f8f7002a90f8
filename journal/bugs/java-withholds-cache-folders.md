# java-withholds-cache-folders

Status: open
Class: C
Group: 15
Summary: In a sandbox or an image, a command that runs Java gets no `cache_folders` back, since Java leaves an empty `/tmp/hsperfdata_USER`. The log names it. End the script with `rm -rf /tmp/hsperfdata_*`.

- **Found by** a model, with `java -version` under `serve --isolate`. 0.5.0 gave the folders back. Images are from reading.
- **Cause.** Since [image-stamp-skips-install](image-stamp-skips-install.md), any lasting change to a container counts (`crates/commands/src/container/additions.rs`,
  `first_change`). Java makes that folder whatever `TMPDIR` says.
- **Weighed.** To pass over empty folders in `/tmp` would bring back a form of that bug, since a stamp may stand for one.
- **Test.** `checks/open-bugs/tests/java-withholds-cache-folders`, which is expected to fail.
