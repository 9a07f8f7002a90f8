# download-outruns-own-expiry

Status: fixed

- **Found by** a model, running tests with stalled threads.
- **How it showed.** With `--keep-for 1s`, a sound `submit --download` failed with 404, once in 16 on a stalled machine.
- **Cause.** It said that it had fetched the outputs before it checked the run's `stdout`, so the run could expire in between.
- **Fix.** Those checks come first. Their failure is still reported after the download.
- **Test.** `a_download_asks_nothing_of_a_run_that_it_has_let_expire`.
