# seaweed-hides-folders-from-globs

Status: open

- **Found by:** a model, testing connectors.
- **How it shows:** On SeaweedFS 4.18, a wildcard finds nothing in a folder called `.uploads` or `NAME.versions`, and the run
  exits with 0.
- **Cause:** The server leaves such folders out of every listing of the folder above.
- **Tried:** Both versions of the listing, that of versions, a delimiter, and pages of one key: none gives the name, in an entry
  or a token. A folder that a glob names is found since [seaweed-hides-named-folder](seaweed-hides-named-folder.md). Refusing to
  write such keys would fail sound runs, and not help with other programs' objects. Nor can a glob fail instead: a
  folder with a `lib.versions` among its keys and one without gave the same keys, tokens and `IsTruncated`, at every page size
  and with a prefix of the hidden name.
- **Test:** `checks/open-bugs/tests/seaweed-hides-folders-from-globs`, which is expected to fail.
