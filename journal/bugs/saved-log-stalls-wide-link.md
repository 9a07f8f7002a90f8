# saved-log-stalls-wide-link

Status: open
Class: B
Group: 9
Summary: Thousands of quick builds on 80 engines each keep 100 kB, one command takes all their files, and the builds' log is saved too. With no fault and the default options, the builds get thousands ahead of that command. The root then fills its memory with their spare copies, and spends most of a minute paging those while all 80 engines are idle. It may pass --memory. Without the log it takes a tenth of that time.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** All 80 engines idle for 22 to 55 s, the root takes 62 CPU-s instead of 4.5, and it passed `--memory` in 3 runs (264 to 268 MiB of 256)
- **Takes:** Plain use, default options: 7,000 quick builds, one command that takes all their files, and the builds' log saved
- **Promise:** LIM-1, B5, B11
- **Showed:** The stall: 5 of 5 with 80 slots and quick builds, 4 of 7 with 16. The case: 2 of 2
- **0.4.0:** Yes, and 306 MiB
- **Cause:** The log's reader lets the builds run thousands ahead. The root keeps a frame and a spare copy for each (`status`: 845 "wait for the disk", 104 MiB of streams, on a tmpfs). `perf`: `write_page` and `unload_some` look at every stream for each page (`core/src/streams/spool.rs:238`, `:269`), and pages are read back and dropped again
- **Fix to try:** Bound the spare copies under way, and index the streams that can spill
- **Test.** `checks/open-bugs/tests/saved-log-stalls-wide-link`.
