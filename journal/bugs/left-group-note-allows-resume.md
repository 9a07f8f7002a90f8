# left-group-note-allows-resume

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** After a new `--state`, or a copy of the data folder, a resume by hand read the group's old note.
- **Cause.** The record names the note's place for good.
- **Fix.** The service leaves each resumable run's place in its state, whenever the notes have a new home.
- **Test.** `checks/cases/left-group-note-allows-resume`.
