# restored-service-cuts-append

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** After a service with s3:// state is restored from a backup, `submit --download` gives an `append`
  file as short as it was in the backup, as the finished output of a success, with exit 0.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/restored-service-cuts-append`, which is expected to fail.
