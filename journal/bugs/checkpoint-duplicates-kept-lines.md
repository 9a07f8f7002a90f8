# checkpoint-duplicates-kept-lines

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A kept file is saved as it is when the checkpoint is sent, and not as it was at the rename. Lines that
  were appended seconds later come back, and are saved twice, with exit 0.
- **Cause.** Kept files were hard links, which were read only as they were sent.
- **Fix.** Each file's length and time are noted as the snapshot is taken, with a hash of those written in the last ten
  minutes. One that has only grown since is saved at that length. After any other change the checkpoint is passed over.
- **Test.** `checks/cases/checkpoint-duplicates-kept-lines`, which fails with 0.3.0.
- **Cost.** Recently written kept files are read once more for each checkpoint, and one that has grown is copied. Not timed.
