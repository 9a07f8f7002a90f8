# kept-link-misses-moved-input

Status: open
Class: A
Group: 4
Summary: A kept link to an input folder is saved with exit 0 although the command has moved other inputs into that folder, or renamed its own, and that change is lost. Keep the folder too.

- **Found by** a model, as what remains of [kept-link-drops-made-files](kept-link-drops-made-files.md). 0.5.0 does the same.
- **Cause.** `LinkCheck::is_input` goes by each file's birth and time of writing, which a rename leaves alone.
- **A fix to try.** Refuse a folder whose own time has moved. That also refuses one in which a temporary file came and went.
- **Test.** `checks/open-bugs/tests/kept-link-misses-moved-input`, which is expected to fail.
