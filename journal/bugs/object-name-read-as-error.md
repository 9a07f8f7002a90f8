# object-name-read-as-error

Status: fixed
Class: C
Group: 2

- **Found by** a model, on bf8c07d9.
- **How it showed.** An object couldn't be written if its path had `NoSuchBucket` or `NoSuchUpload` in it.
- **Cause.** The store's code was sought in a message that also quotes the path. Four more places did the same.
- **Fix.** `s3::Error` has the code as a field. A refusal passes through the library as that error, and not as words.
- **Test.** The case of this name.
