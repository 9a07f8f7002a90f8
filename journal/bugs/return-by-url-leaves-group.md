# return-by-url-leaves-group

Status: open
Part: 1
Summary: A restore forgets a group's failed run, and the later one that has deployed. `submit --resume s3://...` at that same service brings the first back outside its group, and it deploys the old version over the new.

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A restore forgets a group's failed run, and the later one that has deployed. `submit --resume s3://...` at that same service brings the first back outside its group, and it deploys the old version over the new.
- **Promise.** Replicas keep a group's order through a restore of their database, and an overtaken run can't be resumed (docs/service.md, REPL-7, SVC-13). docs/replicas.md gives this command as the way to bring a forgotten run back.
- **Likely cause.** `check_take_over` in crates/service/src/queue/groups.rs asks only the database, although the bucket has `.offshoot/places/ID` and the group's note. 0.3.0 was not tried.
- **Test.** checks/open-bugs/tests/return-by-url-leaves-group, which is expected to fail.
