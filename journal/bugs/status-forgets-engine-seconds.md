# status-forgets-engine-seconds

Status: fixed

- **Found by** a model.
- **How it showed.** After an approval, `status` gave only the engine time that followed it.
- **Fix.** See [the page and its figures](../rule-page.md).
- **Test.** `the_engine_time_before_an_approval_counts_once`.
