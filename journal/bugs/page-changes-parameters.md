# page-changes-parameters

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The page's New run takes a cleared parameter for its default, and keeps the quotes of one that is typed
  like its hint.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
