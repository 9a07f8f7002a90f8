# resume-empties-running-command

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The root is killed while a `once` deployment runs on a local engine, and is resumed at once. With
  `--scratch`, the new root deletes that command's working folder while it still runs. So the deployment mirrors an empty
  tree over the live site.
- **Likely cause.** `Scratch::prepare` removes the earlier root's whole folder as soon as the new root starts
  (crates/engine/src/root/scratch.rs:23-24,38; root/mod.rs:313). `clear_abandoned` spares the commands' folders that are
  locked, but with a chosen scratch folder those lie inside the tree that `remove_tree` then takes. The wait for the old
  lease comes only later.
- **Elsewhere.** root/mod.rs:239 and :316 do the same for a resume that is refused. In every case the living engines' spools
  are removed too.
- **Tried.** `bdd3f93f` passed the case, and was undone: it leaves `scratch/.offshoot-folder` behind, which fails the history check.
- **A fix to try.** spare an engine's folder while its lock is held, and remove it after the old lease. Or kill the earlier
  root's engines and their commands first.
- **Test.** `checks/open-bugs/tests/resume-empties-running-command`, which is expected to fail.
