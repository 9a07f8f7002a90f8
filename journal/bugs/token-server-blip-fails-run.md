# token-server-blip-fails-run

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A registry's token server answers 503 for two seconds. The run fails at once, and blames the login.
- **Cause.** The library reported any answer of the token server but 200 as a refused login.
- **Fix.** Its answers are judged like the registry's own, so 429 and 5xx are tried again.
- **Test.** `checks/cases/token-server-blip-fails-run`, which fails with 0.3.0.
- **Cost.** None.
