# mounted-stub-read-by-daemon

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A command hands the path of a `mounted` file to a server on its machine, as `docker run -v` or a
build daemon's client does.

**Cause.** The stub was a readable file, and the mount over it is only in the attempt's namespace.

**Fix.** The stub has the file's size, and fanotify refuses it to every other process. A socket, which was the first
idea, would show as one in listings, so `find -type f` would miss the file.

**Test.** `checks/cases/mounted-stub-read-by-daemon`.

**Cost.** An engine without fanotify lays the files out whole. Speed not measured.
