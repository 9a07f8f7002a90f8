# image-stamp-skips-install

Status: fixed
Class: A
Group: 15

- **Found by** a model, on 0.5.0.
- **How it showed.** A build installs a file into its image's `/etc`, and notes that with a stamp in its `cache_folders`. The stamp came back
  and the file didn't, so the next run skipped the step and gave another answer, with exit 0.
- **Cause.** Strays were looked for only in the working folder, `HOME` and `TMPDIR`.
- **Fix.** Any lasting change to the container of the command or of a service is a stray: what is new, changed or removed in its upper layer,
  and what is in a sandbox's `/dev/shm`.
- **Cost.** A command that leaves anything in its container gets only its `dependency_folders` back. So does one whose service writes in
  an image of its own, as a database does.
- **Left.** [dependency-stamp-skips-stray](dependency-stamp-skips-stray.md).
- **Test.** `checks/cases/image-stamp-skips-install`.
