# login-url-kept-in-state

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A signed URL is given to `read` as a parameter. Messages leave its signature out, but the state folder
  keeps it in plain text, even after a success.
- **Likely cause.** (read) crates/run/src/record.rs:25 stores the arguments as they are.
- **Elsewhere.** not tried: `s3://` state, and a service's database.
- **Tried.** Nothing yet.
- **A fix to try.** refuse a password in a URL, and name `read_secret_url`. Refusing every query would hurt more users than
  it helps, since most are harmless, so go by well-known names such as `signature` and `token`. `resume` needs the URL, so it
  can't just be dropped.
- **Mind.** don't refuse. The manual allows such a URL, and `url-secret-in-last-message` needs `read` to fetch one with a
  password and `?signature=`. It can leave the state once the run has succeeded.
- **Test.** `checks/open-bugs/tests/login-url-kept-in-state`, which is expected to fail.
