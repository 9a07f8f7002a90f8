# resume-empties-running-command

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** The root is killed while a `once` deployment runs on a local engine, and is resumed at once. With
  `--scratch`, the new root deletes that command's working folder while it still runs. So the deployment mirrors an empty
  tree over the live site.
- **Cause.** A new root removed all of the scratch folder, with those of engines that still ran.
- **Fix.** It leaves the folder of an earlier root's engine for as long as that holds its lock.
- **Test.** `checks/cases/resume-empties-running-command`, which fails with 0.3.0.
- **Cost.** Not measured.
