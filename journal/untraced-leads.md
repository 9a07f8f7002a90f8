# Leads that models saw once, or only read

- A worker that answers before it flushes a kept file gives a short file.
- `m[a]=$(false) m[b]=$(true)` passes in `sh`.
- An expired run returns after a restore as `succeeded`, with a broken download.
- 0.3.0's cancels and uploads get no notes in the bucket, and the last replica to be upgraded decides the default token.
- `read_git(".")` can't find a submodule at `../`. Served and local `logs` differed for binary output.
- A patch's stamp in `dependency_folders` skips the patch, with exit 0.
- A replacement on another engine may meet a frozen attempt's lock.
- After a removal in doubt, a resumed root refuses that name for up to 30 minutes, even where `If-Match` works.
- A briefing's secrets are hidden with a BLAKE3 key stream, where the service's own cipher would do.
- At loads over 150, each once: `standby-reruns-ended-run` showed, and seed 6 of `checks/history` broke `last_lines_are_logged`. That
  seed also broke `cancel_is_prompt` several times.
- Tests that reviewers found looser: `outputs_are_whole` doesn't check that all shown bytes arrive, the history check's faultless runs
  have no limit on silence, and two tests in `contract/cache_folders.rs` avoid what now forces a rebuild.

## From testers of 1a3d258c and f31efaff

- A download over a file of mode 755 leaves it 644, while `run` keeps 755.
- A kept link to an input folder that the command has filled passes, without those files.
- After a database restore forgets a resume, `submit --cancel` gave 0 while the root carried on. It was seen once.
- After a resume, `waits_for` left out a finished producer of a stream.
- A late write of `keeper` may mislead its other readers, as it did [retention](bugs/late-keeper-frees-hand-resume.md).
- More are in [the promise check of the core](promise-check-of-the-core.md).
