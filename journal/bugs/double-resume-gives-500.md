# double-resume-gives-500

Status: open
Class: C
Group: 14
Summary: Two requests to resume a run at once can give a 500, though the run has resumed.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
