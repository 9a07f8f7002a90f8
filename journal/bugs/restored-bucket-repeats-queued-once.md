# restored-bucket-repeats-queued-once

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** The database and the bucket were both restored, and a queued run deployed a second time.
- **Cause.** A queued run has no state, and so no seal.
- **Fix.** The prefix has a seal, whose time the database knows. If they differ at a start, open runs end as restored.
- **Test.** `checks/cases/restored-bucket-repeats-queued-once`.
