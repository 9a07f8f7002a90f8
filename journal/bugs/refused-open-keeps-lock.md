# refused-open-keeps-lock

Status: fixed

- **Found by** a model, from a test that failed once in a full run.
- **How it showed.** After a refused opening of a state folder, the next one in that process said that another root held its lock.
- **Cause.** A refusal only closed the lock's file. A process that another thread was starting had a copy of it, which kept the lock.
- **Fix.** A folder is unlocked whenever it is dropped.
- **Test.** `a_dropped_folder_is_free_though_a_process_that_is_starting_has_a_copy_of_its_lock` in `crates/state/src/folder.rs`.
- **Cost.** None.
