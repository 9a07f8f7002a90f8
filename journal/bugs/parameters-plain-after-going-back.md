# parameters-plain-after-going-back

Status: open
Part: 1
Summary: Parameters that 0.4.0 stores after a service has gone back to it stay unencrypted after the next upgrade.

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** A service was upgraded, went back to 0.4.0, took a submission, and was upgraded again. Its parameters stayed plain.
- **Cause.** `keep_encrypted` skips its pass if a setting says that these keys have made one.
