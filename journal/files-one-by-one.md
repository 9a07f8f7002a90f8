# A run's files, one by one

A user could get an output only in a tar archive of all of them, and a test report not at all without the service's disk.

## What the list holds

It is the download's own choice (`Outputs::find`) less links and folders, so no second rule says what a run has written, and
an upload can't leak into it. Reports are added under `commands.reports/`, their path in the state folder. A file is opened one
name at a time with `PathHandle`, so a link that appears after the choice leads nowhere. From a backup in a bucket, only the extents
that a range touches are fetched.

A request for an output makes the whole choice, in time that grows with the run's files. So the service remembers the names of
one ended run, up to 100,000. A live run, or one in a bucket, still pays each time. That wasn't measured. The page asks for a live run's list every five seconds at most.

## Showing HTML

| Option | Why not |
|---|---|
| A link to the API, with its `sandbox` policy | A browser sends no token with a link, and a token in an address ends up in logs. |
| A blob in a sandboxed frame | The blob's address has the page's origin, and the frame's menu opens it in a tab. It also inherits the page's policy, so a report would lack its styles and pictures. |
| Short-lived addresses for one run's files | It is the way to draw a report with its pictures, but a new kind of credential. Not built. |
| Text, or pixels on a canvas | Chosen. The page's policy is unchanged. Save gives a blob with no type that runs. |

## Artifacts

They are collected, sent, masked and cached by the code for reports, and only aren't parsed. A folder of their own gives the list
its `kind`. The option is left out of a command's digest while it is empty, so no stored key or checkpoint changes.

## Not built

Artifacts in the bucket, or in a download's archive. The outputs of a run that ended before its service had replicas, which are kept only as an archive, get status 409.
