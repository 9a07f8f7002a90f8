# room-kept-beside-first-engine

Status: open
Part: 3
Summary: A run that needs most of a host or a whole GPU may wait until another run's pool of small engines ends, whatever its priority.

- **Found by** a model.
- **How it showed.** Two hosts have 6 cores and a GPU each. A long run has `pool(size: 6, cpus: 2)` and items of 1.5 s. A run of higher priority
  then asks for `pool(size: 2, cpus: 5)`. It is the same with `gpus: 0.3` and `gpus: 1`. In 6 of 10 trials it got no engine while the pool worked:
  one of them was watched for 200 s. Meanwhile the pool had one engine on one host, and started a new engine for each item on the other.
  0.4.0 also gave it none in 200 s, in one trial.
- **Likely cause.** `Fleet::place` keeps room on the host with the least load. Once that holds only the pool's first engine, which is never
  offered, it stays the least loaded and never clears. `places_for` then asks for the other host's engines one at a time, and the pool takes each place back.
- **A fix to try.** Keep room only on a host whose engines can all go, and ask for just those.
- **Test.** None yet.
