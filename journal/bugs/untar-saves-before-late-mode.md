# untar-saves-before-late-mode

Status: fixed

- **Found by** a model, testing the fix of [untar-depth-first-folders](untar-depth-first-folders.md).
- **How it showed.** From a slow source, files of a folder of mode 700 were saved in one of 755 before the run failed. With
  `take(1)`, the run succeeded that way.
- **Cause.** `untar` gave files before it knew their folders' modes.
- **Fix.** Where the files may be saved, its output waits on disk from the first file in an unlisted folder until the archive's
  end. Making such folders 700 and widening them at the end was rejected: it can't be done in a `tar` stream or an object's
  metadata. Refusing every unlisted folder would refuse `tar -c a/b`.
- **Test.** `nothing_is_saved_in_a_folder_whose_mode_may_yet_come`, in `crates/cli/tests/runs/meanings/archives.rs`.
- **Cost.** Such an archive takes its size on the scratch disk, and has no checkpoint meanwhile. If it is cut short, what
  waited isn't given. Each of several joined archives is given at its own end, so that an endless stream of them flows.
