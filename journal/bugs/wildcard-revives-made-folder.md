# wildcard-revives-made-folder

Status: open
Class: A
Group: 15
Summary: `**/node_modules` in `dependency_folders` also matches inside a folder that the command made. The next run finds that folder there, with nothing else in it. So `cp -r app stage` copies to `stage/app`, and the same sources give another archive, with exit 0.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** wrong answer (the same sources give another archive in the second run, exit 0)
- **It takes:** plain use: the manual's `**/node_modules`, and a build that copies its app to a new folder
- **Promise:** cache.md, "reuse only what is known whole"; the options, "may speed it up"
- **Showed:** 2 of 2
- **In 0.4.0:** it has no wildcards
- **Cause:** `folders/src/names.rs:112` `roots_in` takes matches below folders that the command made, and `visit.rs` `move_folder` makes their parents again. `dependencies_in` (`names.rs:139`) guards only against a folder of *inputs* that has gone, and with only dependencies nothing looks for strays (by reading)
- **Fix to try:** Let a wildcard match only below folders that are inputs, or that the name spells out
- **Test.** `checks/open-bugs/tests/wildcard-revives-made-folder`.
