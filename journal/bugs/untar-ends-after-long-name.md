# untar-ends-after-long-name

Status: fixed

- **Found by:** a model, testing formats.
- **How it showed:** An archive is zeros from some block on, as a preallocated download that broke off is. The zeros start right
  after a pax header or a long name, whose entry so never comes. Python refuses that, but `untar` takes it for the end, and
  drops the other files with exit 0.
- **Cause:** A block of zeros was taken for the end while an extension still waited for its entry.
- **Fix:** That fails the run.
- **Test:** `zeros_right_after_an_entrys_attributes_are_not_the_end` (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** None.
