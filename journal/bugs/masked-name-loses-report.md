# masked-name-loses-report

Status: open
Part: 1

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** A command leaves the reports `postgres.xml` and `mysql.xml`, and those words are its test passwords. Only
  one report is kept, and its name no longer ends in `.xml`.
- **Promise.** REP-1.
- **Likely cause.** A regression from 567b8450. `Attachments` in crates/engine/src/root/logs/attachments.rs gives both the same
  `masked_name`, and `as_path` adds a hash after the extension. To mend it, number an attempt's masked names, with plain letters
  and before the extension.
- **Test.** `checks/open-bugs/tests/masked-name-loses-report`, which is expected to fail.
