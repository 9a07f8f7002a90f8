# later-step-loses-input-on-windows

Status: fixed

- **Found by** a model, fixing [later-step-sees-empty-input](later-step-sees-empty-input.md), of which this is what is left.
- **How it showed.** On Windows, a later one of `steps` may not get the piped input that the first left unread. Known from the
  code only.
- **Fix.** [The rule for how a command ends](../rule-command-ends.md). Windows refuses `stdin` with several `steps`.
