# page-form-runs-other-value

Status: fixed

- **Found by** a model.
- **How it showed.** New run showed a value beside a ticked "default", and sent none. Enter added a line end to a value.
- **Fix.** See [the page and its figures](../rule-page.md).
- **Test.** "a new run's form shows no value that it doesn't send".
