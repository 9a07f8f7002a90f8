# resume-empties-running-command

Status: fixed

- **Found by** a model.
- **How it showed.** The root is killed while a `once` deployment runs on a local engine, and is resumed at once. With
  `--scratch`, the new root deletes that command's working folder while it still runs. So the deployment mirrors an empty
  tree over the live site.
- **Cause.** A new root removed all of the scratch folder, with the folders of engines that still ran.
- **Fix.** It leaves an earlier root's engine its folder for as long as that engine or its guard lives. A run that succeeds or
  is cancelled kills such engines first, and so leaves nothing.
- **Test.** `checks/cases/resume-empties-running-command`.
- **Cost.** A `resume` that fails within the old lease leaves an empty scratch folder.
