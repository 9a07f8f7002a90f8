# run-end-searches-all-cgroups

Status: open
Part: 3
Summary: On a machine where hundreds of commands have cgroups, each run there takes 0.1 s or more longer to end.

- **Found by** a model, with `bench peak`.
- **How it showed.** With about 400 commands on the machine, the median run ended 150 ms after its last command. With the cgroups hidden, and less other load, that was 33 ms.
- **Likely cause.** `Scratch::remove` calls `remove_abandoned_cgroups`, which opens and tries to lock every command's group on the machine, in each hierarchy.
- **A fix to try.** Search only after a root or an engine has been lost, and have hosts and services search now and then.
- **Test.** None yet.
