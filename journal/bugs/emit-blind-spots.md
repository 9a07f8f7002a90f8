# emit-blind-spots

Status: open

**Found by** a model, testing the documents' caveats.

**How it showed.** A file that a command makes and removes in a new folder, before the engine has begun to watch that
folder, is never given, and nothing says so. It takes an engine that stands still from the `mkdir` until the removal.

**Cause.** `inotify` watches one folder at a time, and only one that exists.

**Fix.** Writes through a memory map, the other blind spot, now show when their writer closes the file. For new folders none
was found. Making the glob's folders beforehand fails a plain `mkdir`. A folder's times don't tell a removal from a later
creation. Failing whenever a folder is watched late would refuse sound runs after any pause. `fanotify` can watch a whole
disk, but only for root. A command avoids it by writing in its working folder, or in one that came with its `files`.

**Test.** None.

**Cost.** None. Speed not measured.
