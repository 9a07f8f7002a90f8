# source-outruns-sink

Status: fixed

- **Found by:** a model.
- **How it showed:** A program saves a command's page, and on the sink's result fetches it from the web server to check it. The
  result arrives before the file has appeared, so the old page passes the check for the broken new one, with exit 0.
- **Cause:** A sink's result was held back only if a command, a sink or an approval of the same graph depended on it.
- **Fix:** Sources and approvals count too, at any depth.
- **Test:** `checks/cases/source-outruns-sink`.
- **Cost:** Such a source starts later. A stored run of an earlier release keeps its plan.
