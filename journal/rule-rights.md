# Rights at each root, and one mask on the way out

**The problem.** Testers found 15 bugs in 0.5.0 with two causes. Rights were decided when a run was accepted, stored with it, and
copied by reruns. And text was masked where it was made, so each new field or form was a leak until someone thought of it.

## Rights

Before each root, the service reads the file of pipelines again, and `offshoot_pipelines::Rights` gives the places and the secrets'
values for the run's trigger. Only the names of the secrets are stored. The stored `is_protected` is a ceiling: a commit that was
pushed while its branch was open gains nothing later.

| Question | Options | Choice |
|---|---|---|
| A secret is withdrawn | Start without it, or refuse | Refuse by name. The run's arguments name the secret, and its saved work rests on it. |
| Which branch is the default one | Ask the forge for each root, store it in the trigger, or note the last listing | The last listing, in the mirror. Asking would make an outage stop every resume, and the trigger's would go stale. |
| A resume and `--run-limit` | The briefing, or options on its command line | Options, which a root of an earlier release obeys too. |
| A change of the key | Another pass at each start, or a copy of the parameters for each key | Both. The pass alone loses what a replica stored if it never comes back. |
| The tag `gpu` | Turn it into `gpus: 1` as needs are evaluated, or say once what it means | `Needs::gpu_count`. The first would strand programs on hosts and clusters that have the tag but give out no devices, and would miss `prefer`. |

A root that is running keeps its rights until it ends.

The property test plays 40 random pushes, reruns, changed reruns, resumes and edits on a real service, for three seeds, and compares
what each command got with a model. On 0.5.0 they fail at steps 13, 13 and 17: a withdrawn secret, a changed rerun, and a stale value.
Its first two versions passed without ever meeting a withdrawn secret, which only its count of kinds showed.

## The mask

`engine/src/outward.rs` walks each event and reply as JSON, and masks every text, so a new field is safe unless it is exempted. Two
kinds are. Names of steps stay, since logs and jobs go by them, and their labels are masked as they are made. And a word of the format
stays if the event wouldn't parse without it. Runs without secrets skip all of this. Its cost for others wasn't measured.

A token of `identity` is known by its header, so no engine has to tell the others of one. In UTF-16, a secret is known only whole or
by its lines: 8 bytes of it would be 4 letters, which turn up in programs by chance.
