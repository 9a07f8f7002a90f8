# registry-first-login-wins

Status: fixed
Part: 3

- **Found by** a model, trying real servers.
- **How it showed.** Of several logins for a registry, the first in the alphabet was sent.
- **Fix.** The most exact is, and a refusal names its key. [Real servers](../real-servers.md) says why no library does this.
- **Test.** `the_most_exact_login_is_taken`, in `crates/images/src/login.rs`.
