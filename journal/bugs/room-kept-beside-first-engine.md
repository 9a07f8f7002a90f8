# room-kept-beside-first-engine

Status: fixed
Part: 3
Summary: A run that needs most of a host or a whole GPU may wait until another run's pool of small engines ends, whatever its priority.

- **Found by** a model.
- **How it showed.** Two hosts have 6 cores and a GPU each. A long run has `pool(size: 6, cpus: 2)` and items of 1.5 s. A run of higher priority
  then asks for `pool(size: 2, cpus: 5)`. It is the same with `gpus: 0.3` and `gpus: 1`. In 6 of 10 trials it got no engine while the pool worked:
  one of them was watched for 200 s. Meanwhile the pool had one engine on one host, and started a new engine for each item on the other.
  0.4.0 also gave it none in 200 s, in one trial.
- **Cause.** `Fleet::place` kept room on the host with the least load. Once that holds only the pool's first engine, which is never
  offered, it stays the least loaded and never clears. `places_for` then asks for the other host's engines one at a time, and the pool takes each place back.
- **Fix.** Hosts know which engines are offered. Room is kept on one that those can clear, if there is any, and just those are asked for.
- **Test.** `room_is_kept_where_pools_can_clear_it_and_not_beside_a_first_engine`.
