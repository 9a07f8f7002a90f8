# repeated-object-reruns-items

Status: fixed
Class: C
Group: 16

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** other promise (commands run twice with no fault, and 40 items had made 170 runs when it was stopped)
- **It takes:** plain use: two items give a bucket's `write_files` the same file of 16 KiB or more
- **Promise:** storage.md, Clashes; losses.md lists the work that is repeated
- **Showed:** 2 of 2
- **In 0.4.0:** it refused the repeat
- **Cause:** `state/src/remote/offers.rs:37,54`: equal files have one token, so the later offer replaces the earlier, and is removed once the first is completed. `sinks/src/remote/upload.rs:173` then finds no offer, and gives `StaleState` (by reading)
- **How it showed.** Two items give `write_files` in a bucket the same file, which is allowed. They are taken for one upload, so once the first is saved the second seems to have lost it. With no fault, that item and all later ones run again, and so on for each such file.
- **Fix.** A sink that misses an upload asks the root whether it still needs it. It doesn't if it has saved that key with those bytes.
- **Test.** `checks/cases/repeated-object-reruns-items`.
