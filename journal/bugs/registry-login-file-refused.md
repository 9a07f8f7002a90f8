# registry-login-file-refused

Status: fixed
Part: 3

- **Found by** a model, trying real servers.
- **How it showed.** A `config.json` with wrapped base64 or `"auths": null` was refused.
- **Fix.** Any field may be null, and white space in base64 is skipped.
- **Test.** `nulls_and_wrapped_base64_are_read_as_by_docker`, in `crates/images/src/login.rs`.
