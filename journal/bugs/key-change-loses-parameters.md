# key-change-loses-parameters

Status: fixed
Class: A
Group: 6

- **Found by** a model.
- **How it showed.** After the manual's three steps, a run's parameters couldn't be decrypted.
- **Cause.** A replica that still had the old key first stored them after another's pass, and trusted that pass at its restart.
- **Fix.** Parameters have a copy for each key in the file, so the order doesn't matter. A replica that starts with several keys makes a pass.
- **Cost.** Parameters take twice the room while the file has two keys, and 0.5.0 can't read those.
- **Test.** `checks/cases/key-change-loses-parameters`.
