# restore-deploys-unapproved-build

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** A backup was copied over the state, and an old answer let a new build through.
- **Cause.** Nothing tied the question's note to the journal.
- **Fix.** A seal's number rises, and each question makes a new seal and notes that. A root withdraws the questions above its journal's, except for rejected ones. It costs a sync for each question, and a listing for each later root.
- **Test.** `checks/cases/restore-deploys-unapproved-build`.
