# restored-folder-misses-live-root

Status: fixed

- **Found by** a model, testing backups of a service without replicas.
- **How it showed.** A service is stopped, which leaves its roots running, and its data folder is replaced by a backup. It starts
  a second root beside the first. A cancel reaches only the new one, so the run ends as `cancelled`, and the old root then starts
  its `once` deployment.
- **Cause.** The service knows a root by its lock on `root.lock`, which was now another file. The root never noticed.
- **Fix.** A root of a service without replicas checks that file before each commit and once a second, and exits if it is gone
  or another (crates/run/src/tenancy.rs).
- **Test.** `a_root_whose_folder_is_replaced_does_nothing_more` (crates/cli/tests/service/old_backups.rs).
- **Cost.** One thread for each such root, and one system call for each commit. A move of the data folder ends its roots too. A
  root of an earlier release doesn't look. Speed not measured.
