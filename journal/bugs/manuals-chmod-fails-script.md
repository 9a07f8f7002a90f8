# manuals-chmod-fails-script

Status: fixed
Class: A
Group: 3

- **Found by** a model, on 0.5.0: the `chmod` that the manual gives for images made a script fail.
- **Cause.** An executable note meant a failure that a full disk hadn't let be written.
- **Fix.** Such a note is given a length, which takes no room and which no `chmod` changes.
- **Test.** `checks/cases/manuals-chmod-fails-script`, which fails on 0.5.0.
