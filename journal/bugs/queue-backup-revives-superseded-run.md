# queue-backup-revives-superseded-run

Status: open
Part: 1
Summary: A group's run is cancelled by `--supersede`, and the later one deploys. An earlier `queue.db` is put back, as the manual describes. The cancelled run goes on unasked, and deploys the old version over the new.

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A group's run is cancelled by `--supersede`, and the later one deploys. An earlier `queue.db` is put back, as the manual describes. The cancelled run goes on unasked, and deploys the old version over the new.
- **Promise.** An overtaken run is never resumed, and a restore fails a group's open runs (docs/service.md, SVC-13). It holds if the whole folder is put back, or with `--state s3://`. 0.3.0's manual warned of this (CAV-C7), and today's excepts only a disk's snapshot.
- **Likely cause.** `may_be_overtaken` in crates/service/src/queue/supervisor/group.rs notices only a copied lock, seal or state, although `runs/` still has the cancel and the later run. 0.3.0 was not tried.
- **Test.** checks/open-bugs/tests/queue-backup-revives-superseded-run, which is expected to fail.
