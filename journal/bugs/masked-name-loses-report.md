# masked-name-loses-report

Status: fixed

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** A command leaves the reports `postgres.xml` and `mysql.xml`, and those words are its test passwords. Only
  one report is kept, and its name no longer ends in `.xml`.
- **Cause.** Both names were masked alike, and `*` is unfit for a file's name.
- **Fix.** A secret in a report's name becomes `masked~N`, numbered within the attempt.
- **Test.** `checks/cases/masked-name-loses-report`.
- **Cost.** None.
