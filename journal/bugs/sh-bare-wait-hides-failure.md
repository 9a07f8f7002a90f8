# sh-bare-wait-hides-failure

Status: fixed

- **Found by** a model.
- **How it showed.** `sh` ignores a failed job that a bare `wait` has waited for. A short output replaces the good one, with exit
  0.
- **Cause.** Bash gives 0 for it.
- **Fix.** A `wait` function reports the first failure among the jobs that the script has neither killed nor waited for.
- **Test.** `wait_reports_each_failure_that_the_script_has_neither_caused_nor_seen`, in `crates/commands`.
- **Cost.** A job that may fail needs `|| true`.
