# restored-folder-deploys-older-run

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** After a restore of the data folder, a run that had since been overtaken was resumed, and deployed.
- **Cause.** The group's note went back with the folder.
- **Fix.** Such a run is resumed only with `--again group:NAME`, at the service or by hand.
- **Test.** `checks/cases/restored-folder-deploys-older-run`, and the simulator of a service without replicas.
