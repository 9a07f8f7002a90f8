# One patience for all servers

## The problem

Trials on real servers found a dozen needless failures. Most came from each client having limits of its own:

| Client | An outage was waited out for | Silence | After a cut |
|---|---|---|---|
| Stores | 30 s | 10 s, doubling, four tries | Again |
| URLs | 30 s | 80 s, seven tries | A range |
| Git | 3 s, like any other failure | 120 s, three tries | An empty mirror |
| LFS, isolated | Not at all | As for URLs | An empty mirror |
| Registries | 8 s | 20 s, five tries | The first byte |

## The choice

`offshoot_web::patience` has the limits. A client only names its `Setback`: an outage, a doubt, silence, a broken answer or a
lasting refusal. The policy counts pauses and reads no clock, so its test waits for nothing.

Two limits on silence remain. Doubling from 10 s would never let through a Git server that needs 100 s, which the manual allowed.
So streams that are costly to repeat get two minutes at each try.

## Telling Git's failures apart

`git` exits with 128 for all of them.

- **Waiting out every failure** would send a wrong token some twenty times, and servers ban for that. Not built.
- **Asking the server ourselves** would pass by the user's proxy and `insteadOf`. Not built.
- **`GIT_LOG_STATS`** of `git-lfs` looked right. Tried: it has no line for the 503 on which `git-lfs` exits.
- **The traces of the protocols** have the status, `Retry-After`, the wants and the `ERR` packets. Chosen. That of `git-lfs` holds tokens,
  so on Unix it goes to a file with no name. A line that isn't recognised leaves a failure a doubt or a broken answer, and both are tried again.

SSH tells nothing, so a refused key now fails after 30 s and four tries, where it took 3 s and three.

Wrong guess: that a web address with nothing in its trace means an outage. A damaged mirror looks the same, and would never have been dropped.

One text still counts. Git's own `ERR upload-pack: not our ref` saves a fetch of all history for a wrong id. JGit announces the same protocol, and gives
no other sign that it is stricter.

## Docker's logins

`docker_credential` 1.4 was read, and not taken. It refuses wrapped base64, knows no `HOST/PATH`, picks among equal keys in a hash map's order,
and runs credential helpers, which the manual says aren't run. So it would have fixed neither bug. `login.rs` follows `containers-auth.json(5)`.

## Empty objects

A plain put for every empty file would be simpler. But a successor can abort an upload, and not a put. So a put is used only where the empty part
is refused, and only while the upload is still there.
