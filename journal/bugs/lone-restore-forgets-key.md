# lone-restore-forgets-key

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** Without replicas, a key whose run a restore had forgotten started a second run.
- **Cause.** Only replicas noted keys.
- **Fix.** Every service with a bucket does. A submission with a key now needs the bucket.
- **Test.** `checks/cases/lone-restore-forgets-key`.
