# advice-read-from-words

Status: fixed
Class: C
Group: 2

- **Found by** a model, by reading.
- **How it showed.** A missing kept file called `Start a new run` brought on the advice to start one. Names for `--again` were cut out of the message, also by the page.
- **Cause.** Neither was data.
- **Fix.** `Fault::Outdated` and `Outcome::again` carry them: [the rule](../rule-failed-stays-failed.md).
- **Test.** The case of this name.
