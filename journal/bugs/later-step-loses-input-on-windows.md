# later-step-loses-input-on-windows

Status: open
Part: 1
Summary: On Windows, a later one of `steps` may not get the piped input that the first left unread. Known from the code only.

- **Found by** a model, fixing [later-step-sees-empty-input](later-step-sees-empty-input.md), of which this is what is left.
- **How it showed.** On Windows, a later one of `steps` may not get the piped input that the first left unread. Known from the
  code only.
- **Test.** None.
