# sh-drain-needs-usr-bin

Status: open
Part: 3

- **Found by** a model, comparing scripts in images with 0.3.0.
- **How it showed.** An image has its tools on its `PATH` but not in `/usr/bin`, as Nix lays them out.
  `seq 200000 | tee log | head`
  fails there at once, and blames "10 s or 256 MiB". It succeeded in 0.3.0.
- **Promise.** CMD-1 (docs/commands.md: `sh` needs only `bash`, and such a stage "runs to its end").
- **Likely cause.** `DRAIN` in `crates/commands/src/script/stages.rs` finds `timeout` and `head` only by `command -p`, and drains
  nothing if either isn't there.
- **Test.** `checks/open-bugs/tests/sh-drain-needs-usr-bin`, which is expected to fail.
