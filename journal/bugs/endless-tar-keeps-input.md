# endless-tar-keeps-input

Status: open
Class: C
Group: 23
Summary: Behind an endless input, `tar` of several items stops saving after 1,300 paths, and the input is all kept.

- **Found by** a model, on 0.5.0.
- **More** is in [rule-one-version](../rule-one-version.md).
- **Test.** None yet.
