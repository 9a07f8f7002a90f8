# artifacts-stay-on-one-replica

Status: open
Class: A
Group: 12
Summary: With replicas, only the one on whose machine a root ran lists and gives its artifacts and reports. Behind one URL, a listed file often gives 404. With `--roots-on-hosts`, none is ever given.

- **Found by** a model, in a promise check. With three replicas, 13 of 24 listed artifacts gave 404, and 22 of 23 runs were listed with some missing. With roots on hosts, 38 of 38 runs had none.
  A single service gave all 95, whole.
- **Cause.** They are kept in the root's local state, which isn't sent to the bucket.
- **Way round.** Save what people must be able to fetch with `try` and `write_files`.
- **Test.** `checks/open-bugs/tests/artifacts-stay-on-one-replica`, which is expected to fail. It covers a second replica.
