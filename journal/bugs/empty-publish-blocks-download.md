# empty-publish-blocks-download

Status: fixed

- **Found by** a model, testing a fix.
- **How it showed.** If a `publish` or a `write_files(retain:)` got an empty stream, the service refused the whole download.
- **Cause.** A finished sink counted as at least one file, so its path had to exist.
- **Fix.** A rolling sink counts only the files that have ended.
- **Test.** `checks/cases/empty-publish-blocks-download`.
- **Cost.** None.
