# run-limit-skipped-by-resume

Status: fixed
Class: C
Group: 6

- **Found by** a model.
- **How it showed.** A run that was taken over, or was from before a `--run-limit`, passed it.
- **Cause.** Only a first root was given the limits.
- **Fix.** Each resume is given those that its stored options pass. `keep-going` can't change, so that resume is refused.
- **Cost.** A service with limits reads a run's record once more for each resume.
- **Test.** `checks/cases/run-limit-skipped-by-resume`.
