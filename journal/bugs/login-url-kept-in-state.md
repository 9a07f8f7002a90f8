# login-url-kept-in-state

Status: fixed

- **Found by** a model.
- **How it showed.** A signed URL is given to `read` as a parameter. Messages leave its signature out, but the state folder
  keeps it in plain text, even after a success.
- **Cause.** The run's record kept its arguments for good.
- **Fix.** The compaction that ends a successful run with secrets also takes passwords and queries out of the web addresses in
  its arguments. Until then `resume` needs them, and a service needs its submission for a rerun.
- **Test.** `checks/cases/login-url-kept-in-state`, and `only_the_logins_and_queries_of_web_addresses_go`.
- **Cost.** One compaction at the end of such a run. Not timed.

[The rule for secrets](../rule-secrets.md) has since replaced that fix and the second test.
