# far-data-fills-roots-spool

Status: open
Class: B
Group: 9
Summary: Builds keep 400 MB on 16 engines, which is 25 MB on each, and packs read it afterwards. The root has only references to it. Yet with --spool 256MiB the run ends as `over_limit`, "fell behind by more than the spool holds", while no engine has spooled anything: the root counts bytes that lie on other engines against its own spool. So more engines never let such a job be larger.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Needless `over_limit`, while no engine has spooled a byte
- **Takes:** Plain use: a job whose unread output, over all engines, passes one `--spool`. That is 50 GiB by default, or 2.5 times the brief
- **Promise:** LIM-4; `--spool` is "the most that each engine keeps on disk"
- **Showed:** 3 of 3
- **0.4.0:** Not tried
- **Cause:** `is_spool_full` counts `usage.unread`, which includes bytes that are only references (`core/src/streams/stalls.rs:119`)
- **Fix to try:** Count only bytes that are here, or say so in docs/limits.md
- **Test.** `checks/open-bugs/tests/far-data-fills-roots-spool`.
