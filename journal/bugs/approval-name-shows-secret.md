# approval-name-shows-secret

Status: fixed

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** An approval is named after a URL that holds a token. The last message shows ***, but the run's other
  messages and `offshoot status` show the token.
- **Cause.** The name reached the approval unmasked.
- **Fix.** It is masked as the step begins, like the text of a `fail`.
- **Test.** `checks/cases/approval-name-shows-secret`.
- **Cost.** An approval with such a name that 0.3.0 asked for is asked again.
