# registry-answer-read-whole

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A registry answers a request for a layer with an error of 150 MB. The engine reads that whole, and far
  passes `--memory`.
- **Cause.** The library read the body of an error, and of a token, whole.
- **Fix.** Those are read up to 256 KiB. See [image-redirect-reaches-loopback](image-redirect-reaches-loopback.md).
- **Test.** `checks/cases/registry-answer-read-whole`, which fails with 0.3.0.
- **Cost.** None.
