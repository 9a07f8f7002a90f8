# The promise check of 79bd8d3c

A model that wrote none of the code repeated [the last check](promise-check-43ae9ee5.md) on this release build, with fresh seeds and 5 cores. No output was wrong, lost or mixed in its 289 runs, nor in
90 runs of chains with 130 faults. In 60 runs with 130 faults, the floor never passed the run's time. With 43ae9ee5's `status`, it did in 10 of them.

| Find | Outcome |
|---|---|
| A long chain's floor was too low | [Fixed](bugs/chain-hides-links-from-path.md) |
| An artifact was cut short | [Open](bugs/lost-attempt-leaves-cut-artifact.md) |
| In the lab's run 447123, the root quit in a pause of its store of 2.6 s, with a lease of 3 s | Not traced |
| Four engines stayed after the lab | Probably [dormant](bugs/dormant-engine-outlasts-run.md) |
| With replicas, a failed run's `stderr` grew after its ending, around a take-over | Not traced |

It left out the nine machines, large streams of files, second copies and pipelines on replicas.
