# again-misses-other-retained-name

Status: fixed
Class: C
Group: 16

- **Found by** a model, as a tester, in 1 of 11 resumes with the `--again` that the run had named. It was never released.
- **How it showed.** That `resume` failed too, and named another object of the `retain`.
- **Cause.** The word counted only once its own object was put, and a group's files are put at once.
- **Fix.** It counts if any object that it names is in doubt.
- **Test.** `checks/cases/again-misses-other-retained-name`.
