# The Kubernetes client is our own

The back end makes five calls: create, delete, list and watch for pods, and create for secrets. About 150 of its lines
do that over `reqwest`, which the binary has anyway. The rest builds pods and reads their status, and would stay with any
library. The question was whether `kube` should replace those 150.

Two small release programs were built, with thin LTO and stripped. One has `reqwest` and `serde_json`. The other adds
`kube` 5.3 and `k8s-openapi` 0.29, and makes the five calls with typed pods and `watcher`.

| | `reqwest` | With `kube` |
|---|---|---|
| Crates | 89 | 173 |
| Binary | 5.8 MB | 13.7 MB |
| Clean build, on a busy machine | 186 CPU-seconds | 383 CPU-seconds |
| Resident at start, with no call made | 2.9 MiB | 4.0 MiB |

Every engine is this same binary, so every engine would carry that. Typed pods would also drop whatever fields of a
`--pod-template` are newer than the library, and it would bring a second HTTP stack. What it offers that we lack is
kubeconfig files and their login plug-ins, which an orchestrator inside its cluster doesn't need. Ours stays.
