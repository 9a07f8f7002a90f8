# unreachable-leader-keeps-lead

Status: open
Class: B
Group: 19
Summary: A firewall cuts the leading orchestrator off from all runs and hosts, but not from its bucket. It stays the leader, so runs end as `no_engine` beside a healthy standby. Needs nft.

- **Found by** a model.
- **How it showed.** A firewall cuts the leading orchestrator off from all runs and hosts, but not from its bucket. It stays
  the leader, so runs end as `no_engine` beside a healthy standby. Needs nft.
- **Likely cause.** (read) `campaign`, crates/orchestrator/src/leadership/mod.rs:77, goes by the bucket alone.
- **Elsewhere.** none tried.
- **Tried.** Nothing yet.
- **A fix to try.** a standby that keeps getting callers with a good token notes that in the bucket, and a leader with no
  connections then resigns.
- **Test.** `checks/open-bugs/tests/unreachable-leader-keeps-lead`, which is expected to fail.
