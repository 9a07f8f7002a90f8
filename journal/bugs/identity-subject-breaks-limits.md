# identity-subject-breaks-limits

Status: fixed
Class: C
Group: 6

- **Found by** a model.
- **How it showed.** `sub` passed 255 characters, or wasn't ASCII. Google takes 127 bytes.
- **Cause.** It had the whole ref.
- **Fix.** Such a one is escaped and cut to 127 bytes, and ends in a hash of the whole. No cloud was tried.
- **Test.** `any_subject_is_short_ascii_and_its_own`.
