# old-program-breaks-page

Status: fixed

- **Found by** a model, opening a finished run of 0.4.0 that has `checkpoint`.
- **How it showed.** Its graph gave 422, since the program no longer compiles. By the page's code, that stops it before the run's facts and outputs.
- **Fix.** The answer is 409, as for any graph that isn't there, and the page goes on without it.
- **Test.** `checks/cases/upgrade-keeps-replicas-runs`.
