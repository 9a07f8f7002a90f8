# poll-applies-replaced-file

Status: fixed
Class: C
Group: 5

- **Found by** CI, where the seeded test of a pipeline's rights failed once on a busy machine: a push's run ended with no command.
- **Cause:** a poll keeps the pipeline that it began with. If the file was then changed and a commit pushed, that poll could start the commit's run with the old file's parameters and secrets. Its root got no secret that had been withdrawn, but was refused for it.
- **Fix:** the file is read after each listing of the repository. If it has changed, the poll or the hook begins again with the new one.
- **Cost:** one read of the file for each listing.
- **Test:** `a_poll_that_began_before_the_file_changed_gives_a_later_commit_the_new_file`, which holds the poll at the forge. Without the fix it fails as CI's run did.
