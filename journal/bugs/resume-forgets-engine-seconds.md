# resume-forgets-engine-seconds

Status: fixed

- **Found by** a model.
- **How it showed.** After a root's death, 40 s of work were reported as 17.
- **Fix.** See [the page and its figures](../rule-page.md).
- **Test.** `engine_seconds_include_those_of_a_root_that_died`.
