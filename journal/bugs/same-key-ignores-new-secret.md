# same-key-ignores-new-secret

Status: limit

- **Found by** a model, fixing [same-key-ignores-new-upload](same-key-ignores-new-upload.md), of which this is what is left.
- **How it showed.** `submit --key` with another value of a secret gives the earlier run.
- **Tried.** No change, since the manual of 0.3.0 promises this: the same key gives the same run "even if the upload or the
  secrets have changed". A job that is retried often has a fresh token. Refusing it would leave it only a new key, and so a
  second run of its `once` commands.
- **Why it stays.** A renewed token can't be told from another account's, and a retry with one must give the same run. For another run, give another key.
- **Test.** `checks/cases/same-key-ignores-new-secret` checks the contract.
