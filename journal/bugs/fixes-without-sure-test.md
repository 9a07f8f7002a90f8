# fixes-without-sure-test

Status: open
Class: D
Group: 25
Summary: The test of `quick-restore-forgets-cancel` meets its race only by chance. Expired keys and long leases in a store's outage have no test.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
