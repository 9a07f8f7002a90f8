# unlabelled-disk-hides-rival

Status: open
Class: A
Group: 22
Summary: Where a rename isn't a change, a rival that staged before this run began is missed.

- **Found by** a model, on 0.5.0.
- **More** is in [swapped-folder-called-rival](swapped-folder-called-rival.md).
- **Test.** None yet.
