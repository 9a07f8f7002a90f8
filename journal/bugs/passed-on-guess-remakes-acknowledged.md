# passed-on-guess-remakes-acknowledged

Status: fixed

Found by a model, with the simulator (seed 700309663 at size 15).

**How it showed.** A resume made acknowledged items of a nested `each` anew, restarted `main` three times, and ended as
`diverged`.

**Cause.** Output that is taken in for a reader that has no engine yet is sought at a guess, which the producer's engine
answers with where the acknowledged part ends. An engine in between, which knows no such floor, took the guess for a reader's
wish and asked the producer for the start.

**Fix.** That engine passes a guess on as a guess, and the answer back.

**Test.** `a_guess_that_passes_through_another_engine_begins_after_what_is_acknowledged`, in
`crates/sim/tests/stories/guessing.rs`.

**Cost.** A round trip more for each such engine. Speed not measured.
