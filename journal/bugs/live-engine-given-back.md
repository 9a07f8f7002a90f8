# live-engine-given-back

Status: open

Found by a model, with the simulator, before `7c2986b`.

**How it showed.** A finished `live` command's engine was given back while its reader was being replaced, and the run ended
as `over_limit`.

**Tried.** None of the failing seeds that were looked at, among about 500,000 fresh ones, was of this kind, and its own seed
wasn't recorded. The pin of a `live` command is never removed. By reading, a replay of a finished one on a new engine makes
no claim, and so has no pin. That wasn't made to show.
