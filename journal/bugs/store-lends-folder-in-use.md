# store-lends-folder-in-use

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A command has a server start a job in one of its input folders, as `docker run -v` does, and then
fails. The job lives on. That very folder goes through the host's store to the next run, whose input the job then
overwrites.

**Cause.** A folder whose stamp was unchanged kept its inode from run to run.

**Fix.** After each command the files move into new folders, in the store and in a machine's copy of `cache_folders`. A
file that is open for writing isn't lent again.

**Test.** `checks/cases/store-lends-folder-in-use`.

**Cost.** A rename and a lease for each file, after each command. Speed not measured.
