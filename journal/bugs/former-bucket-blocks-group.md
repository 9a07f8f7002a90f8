# former-bucket-blocks-group

Status: fixed
Class: B
Group: 7

- **Found by** a model. It came with the rule for turns, and was in no release.
- **How it showed.** A group's last run had failed, the service got another `--state` or none, and the first store went away. The group's next run never started.
- **Cause.** The next run asks the earlier one's state who holds it, and waited out any error. Telling the states of the note's new place did the same.
- **Fix.** A state under an earlier `--state` that can't be read isn't waited for, and the log says so. The next start tries again to tell it.
- **Cost.** A root by hand in a store that the service has left, and can't read at that moment, doesn't hold the turn. In 0.5.0 it never did.
- **Test.** `checks/cases/former-bucket-blocks-group`.
