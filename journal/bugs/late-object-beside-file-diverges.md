# late-object-beside-file-diverges

Status: open
Class: B
Group: 16
Summary: A slow completion still ends as `diverged` if its commit had a local output too.

- **Found by** a model, on 0.5.0.
- **More** is in [replaced-roots-and-repeats](../replaced-roots-and-repeats.md).
- **Test.** None yet.
