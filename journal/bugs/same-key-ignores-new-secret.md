# same-key-ignores-new-secret

Status: open
Part: 1
Summary: `submit --key` with another value of a secret gives the earlier run.

- **Found by** a model, fixing [same-key-ignores-new-upload](same-key-ignores-new-upload.md), of which this is what is left.
- **How it showed.** `submit --key` with another value of a secret gives the earlier run.
- **Tried.** No change, since the manual of 0.3.0 promises this: the same key gives the same run "even if the upload or the
  secrets have changed". A job that is retried often has a fresh token. Refusing it would leave it only a new key, and so a
  second run of its `once` commands.
- **Test.** `checks/open-bugs/tests/same-key-ignores-new-secret`, which is expected to fail.
