# sh-drain-needs-usr-bin

Status: fixed

- **Found by** a model, comparing scripts in images with 0.3.0.
- **How it showed.** An image has its tools on its `PATH` but not in `/usr/bin`, as Nix lays them out.
  `seq 200000 | tee log | head`
  fails there at once, and blames "10 s or 256 MiB". It succeeded in 0.3.0.
- **Cause.** The wrappers looked for their tools only in the system's usual folders.
- **Fix.** They look on the `PATH` after those.
- **Test.** `checks/cases/sh-drain-needs-usr-bin`.
- **Cost.** None known. Time was not measured.
