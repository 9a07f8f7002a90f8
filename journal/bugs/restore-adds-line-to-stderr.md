# restore-adds-line-to-stderr

Status: open
Class: C
Group: 7
Summary: With `--roots-on-hosts`, a run that succeeds just before the database is restored can get one more line in its `stderr`: "the run has ended".

- **Found by** a model, with `checks/replicas --roots-on-hosts --clients 4`: `every_replica_gives_the_same` broke for 4 of 191 runs, in one trial.
- **How it showed.** The two that were looked at succeeded during `restore-database`, and again 14 to 16 s later, with that line added. Their status stayed right.
- **Likely cause.** The restored row gets another root, which finds the success and says so. Untraced, and 0.5.0 wasn't tried.
- **Test.** None yet.
