# drop-by-program-misses-shared-result

Status: open
Class: A
Group: 15
Summary: Two programs that run the same cached command share its result, which has the names of the one that ran it first. `cache drop --program`, `--project` or `--step` for the other leaves it, and that one's next run still gets it. Drop by id, by `--scope` or with `--all`.

- **Found by** a model, as a tester.
- **Promise:** CACHE-10.
- **Cause:** An entry has one `Label`, its writer's (crates/cache/src/catalogue.rs), and a hit records nothing.
- **Tried:** Nothing yet.
- **A fix to try:** Have a hit under another label leave a small note beside the entry, and list the entry under each. A reader of a scope that it may not write needs another way.
- **Test:** `checks/open-bugs/tests/drop-by-program-misses-shared-result`, which is expected to fail.
