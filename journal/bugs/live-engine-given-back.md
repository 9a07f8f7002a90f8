# live-engine-given-back

Status: fixed
Class: C
Group: 18

Found by a model, with the simulator, before `7c2986b`.

**How it showed.** A finished `live` command's engine was given back while its reader was being replaced, and the run ended
as `over_limit`.

**Tried.** None of the failing seeds that were looked at, among about 500,000 fresh ones, was of this kind, and its own seed
wasn't recorded. The pin of a `live` command is never removed. By reading, a replay of a finished one on a new engine makes
no claim, and so has no pin. That wasn't made to show.

A second model tried it on real processes, with 71 MB of output and a spool of 32 MiB. Once the command had finished, it killed or
stopped the reader's engine, killed the command's engine as well, or resumed with one place or two. Each such run succeeded, but
so it did with `7c2986b`, so this doesn't show that the pin mends it, or could go.

The pin has a cost of the same kind. A finished command's engine stays until its output has been read. If an earlier step needs
that place, and the spool can't take the output, the run ends as `over_limit`.

**Fix.** The pin goes once all of the command's output is stored, as that of a `once` command does. Its readers then have it from the store.

**Test.** `a_finished_live_command_leaves_its_place_to_an_earlier_step`, in `crates/sim/tests/stories/waste.rs`.
