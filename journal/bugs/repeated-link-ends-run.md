# repeated-link-ends-run

Status: open
Class: C
Group: 21
Summary: `write_files` may be given a file again with the same bytes. But if that file has a second name, or is a symbolic link, the run fails with "writes ... twice", and can't be resumed. A bucket takes the same hard links.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** other promise (a needless failure that `resume` refuses)
- **It takes:** plain use: two items give `write_files` the same hard-linked file or symbolic link
- **Promise:** storage.md, Clashes: "may be given a file again with the same bytes"
- **Showed:** 2 of 2
- **In 0.4.0:** it refused every repeat
- **Cause:** `sinks/src/repeats.rs:61` has a key only for plain files with a body, and a kept hard link has none. A bucket takes the same hard links (by reading)
- **Fix to try:** Key a link by its path and target, and a hard link by its path and first name
- **Test.** `checks/open-bugs/tests/repeated-link-ends-run`.
