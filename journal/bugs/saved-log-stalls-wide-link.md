# saved-log-stalls-wide-link

Status: fixed
Class: B
Group: 9

- **Found by** a model, on 0.5.0. With 7,000 quick builds, one command that took all their files, and their log saved, 80 engines stood idle for up to 55 s, and the root passed `--memory`.
- **Cause.** The root began a spare copy for each of a thousand finished items at once, and looked at every stream for each page that it wrote.
- **Fix.** Spare copies that are being written get a quarter of the memory for work, and the rest wait. The spool keeps lists of the streams that can spill, and of those with pages in memory.
- **Cost.** An item may be laid to rest before its turn for a copy, and then runs again if the root is lost.
- **Test.** The case.
