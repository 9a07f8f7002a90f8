# parameters-plain-after-going-back

Status: fixed

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** A service was upgraded, went back to 0.4.0, took a submission, and was upgraded again. Its parameters stayed plain.
- **Cause.** `keep_encrypted` skips its pass if a setting says that these keys have made one.
- **Fix.** As it starts, once no earlier replica is left, a service asks the database whether any are plain, and then makes a pass.
- **Test.** `parameters_that_an_earlier_release_stored_later_call_for_another_pass`, on both databases,
  and `go_back` in `checks/cases/service-keeps-plain-parameters`.
