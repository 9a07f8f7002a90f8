# slow-first-root-makes-run-invalid

Status: fixed

- **Found by** a model, which stopped a machine as a run's first root started.
- **How it showed.** Another replica or host gave the run a second first root. The stalled one woke and made the state first. The second
  exited with "already holds a run", and the sound run ended as `invalid`.
- **Cause.** The choice between `run` and `resume` is made before the root starts, and its refusal was taken for the run's ending.
- **Fix.** A served root that fails to begin looks at the state. If another root's record is there, its ending has the cause
  `forestalled`, and the service starts one that resumes, at no cost. In a run's very first term that record must be a stranger's, so the run is still `invalid`.
- **Test.** `a_run_is_resumed_if_its_stalled_first_root_makes_the_state_just_before_its_heirs_does`.
- **Cost.** One read of the state when a first root fails to begin.
