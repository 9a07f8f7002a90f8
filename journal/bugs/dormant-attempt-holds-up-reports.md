# dormant-attempt-holds-up-reports

Status: open
Class: B
Group: 12
Summary: After the loss of a root or a parent, commands with `reports` or `artifacts` on a woken engine can exit and then stand still for two minutes. The outputs are right.

- **Found by** a model, in [a promise check](../promise-check-43ae9ee5.md): 4 of 46 random runs of f8c15f5d, and 4 of 73 of 43ae9ee5. The build of d3506f69 does the same with `reports`.
- **To see it.** Run this with an orchestrator and `--lease 3s`, kill the root 1.6 s after the first item has begun, and resume. It took 127 s, and 9 s without `reports`.

  ```
  let g = sh('''echo $RANDOM$RANDOM; head -c 20000000 /dev/zero''').stdout
  range(6) | each(i => sh('''sleep 0.6; echo "<testsuite/>" > r.xml; echo ok''', reports: ["*.xml"],
      env: { I: i, G: g | lines() | take(1) | unlines() | text() }).stdout on pool(size: 1), width: 2) | write("out")
  ```
- **Likely cause.** An attempt that ends while its engine is orphaned takes `Resources::attaching`, of which an engine has one, and then waits in `turn_to_log` for a root. It keeps
  that turn until a successor claims it or its two minutes are up, and every later attempt there waits behind it.
- **Way round.** Cancel and resume.
