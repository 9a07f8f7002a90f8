# failed-move-keeps-stale-successor

Status: fixed
Class: C
Group: 7

- **Found by** a model.
- **How it showed.** By reading: a run that a failed move had copied kept the `superseded_by` that it had then.
- **Cause.** The next try passed over a run that was there.
- **Fix.** It brings that column up to date.
- **Test.** None. A moved run can't be resumed, so the column is only shown.
