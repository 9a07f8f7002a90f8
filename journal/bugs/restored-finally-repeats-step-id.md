# restored-finally-repeats-step-id

Status: fixed
Class: C
Group: 7

- **Found by** a model.
- **How it showed.** After a restore, `finally` got the step ids of an earlier one.
- **Cause.** They rested on the root's number, which a copy counts again.
- **Fix.** They rest on a random number of the root's too.
- **Test.** `checks/cases/restored-finally-repeats-step-id`.
