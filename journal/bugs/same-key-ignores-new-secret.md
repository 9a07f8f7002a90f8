# same-key-ignores-new-secret

Status: open
Part: 1

- **Found by** a model, fixing [same-key-ignores-new-upload](same-key-ignores-new-upload.md), of which this is what is left.
- **How it showed.** `submit --key` with another value of a secret gives the earlier run. Known from the code only.
- **Test.** None.
