# swapped-folder-called-rival

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A deployment that swaps its finished folder with the live one failed from its second run on, with "another
  run has replaced".
- **Cause:** Any other run's label at one of this run's paths counted as a rival's, however old the file was.
- **Fix:** A rival's rename moves its file's change time, and a folder's rename doesn't. So the journal has the earliest change
  time of each batch of published files, which is by the disk's own clock, and a file that is older than both that and the run
  is no rival's. A file that is put back by itself is [restored-output-called-rival](restored-output-called-rival.md).
- **Test:** `a_deployment_may_swap_its_folder_with_that_of_an_earlier_run` (crates/cli/tests/runs/saving/switching.rs).
- **Cost:** A new kind of journal entry, one for each batch. On a disk where a rename isn't a change, a rival that had staged
  its file before this run began is missed. Speed not measured.
