# wide-input-loses-engines

Status: open
Class: B
Group: 9
Summary: Two runs of 5,000 engines collapsed for a reason that wasn't traced. Try the most that one machine holds.

- **Found by** a model.
- **How it showed.** Two runs of 5,000 engines collapsed for a reason that wasn't traced. Try the most that one machine
  holds.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
