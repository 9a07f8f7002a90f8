# repeated-link-ends-run

Status: fixed
Class: C
Group: 21

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** other promise (a needless failure that `resume` refuses)
- **It takes:** plain use: two items give `write_files` the same hard-linked file or symbolic link
- **Promise:** storage.md, Clashes: "may be given a file again with the same bytes"
- **Showed:** 2 of 2
- **In 0.4.0:** it refused every repeat
- **Cause:** `sinks/src/repeats.rs:61` has a key only for plain files with a body, and a kept hard link has none. A bucket takes the same hard links (by reading)
- **Fix.** A repeat is known by its path, mode and content. That of a symbolic link is its target, and that of a hard link is the content of the file that it names.
- **Test.** `checks/cases/repeated-link-ends-run`.
