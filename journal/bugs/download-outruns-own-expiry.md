# download-outruns-own-expiry

Status: open
Part: 3
Summary: With `--keep-for 1s`, a sound download failed once in 16 on a stalled machine.

- **Found by** a model, running `checks/cases/failed-download-counts-as-fetched` with stalled threads.
- **How it showed.** With `--keep-for 1s`, a sound download failed once in 16 on a stalled machine.
- **Likely cause.** From reading: `submit` says that it has fetched the outputs before `check_seams` and `check_stdout`, so the run can expire in between.
- **Test.** None shows it at will.
