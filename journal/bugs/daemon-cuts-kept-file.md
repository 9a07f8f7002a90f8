# daemon-cuts-kept-file

Status: fixed

- **Found by** a model.
- **How it showed.** A process that has left the session appends to a kept file now and then. It is killed between two writes, and
  the short file is saved with exit 0.
- **Cause.** A daemon counted only if it had the file open at the moment of a look.
- **Fix.** Daemons that are left alone are watched for a second. If a kept file changes, they get the grace and then fail the
  step. What is left is [slow-daemon-cuts-output](slow-daemon-cuts-output.md).
- **Test.** `checks/cases/daemon-cuts-kept-file`.
- **Cost.** A second for each command that keeps files and leaves a daemon.
