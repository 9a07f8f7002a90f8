# allow-overlaps-new-cache

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** `serve --isolate` refuses a --cache inside an --allow folder. But not if that folder is reached through
  a link and the cache has yet to be made, as on a first start, nor for --metrics-token-file at all. A team then reads those
  files. Needs root and slirp4netns.
- **Cause.** A path that didn't exist yet was compared as it was given, and the list lacked `--metrics-token-file`.
- **Fix.** Each is compared by where it would lead, and the option is in the list.
- **Test.** `checks/cases/allow-overlaps-new-cache`, which fails with 0.3.0.
- **Cost.** None.
