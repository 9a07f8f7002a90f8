//! An engine's pod and secret.

use crate::Ticket;
use crate::backend::Launch;
use offshoot_graph::Needs;
use offshoot_os::supervise::ADDED_ENV_VARIABLE;
use serde_json::{Value, json};
use std::io;
use std::net::IpAddr;

pub(super) const SELECTOR: &str = "app.kubernetes.io/name=offshoot-engine";
const NEEDS_ANNOTATION: &str = "offshoot/needs";
const TICKET_FOLDER: &str = "/run/offshoot";
const SCRATCH_FOLDER: &str = "/scratch";
/// Where an init container puts `offshoot`, for an engine in the image that its `on` names.
const PROGRAM_FOLDER: &str = "/.offshoot";
const COPY_PROGRAM: &str = r#"program=$(command -v offshoot)
if ldd "$program" 2>&1 | grep -q '=>'; then
    echo "an engine in another image needs a static offshoot in --image, as deploy/Dockerfile builds" >&2
    exit 1
fi
cp "$program" "$0/offshoot""#;

/// The request and the limit of an engine that says nothing. The first is an engine's own default memory.
const DEFAULTS: [(&str, &str, &str); 2] = [("memory", "256Mi", "2Gi"), ("cpu", "100m", "1")];

/// What is added to the amounts that the engine and the template give.
#[derive(Clone, Copy)]
pub(super) struct Sizing {
    /// Without these, a LimitRange's apply.
    defaults: bool,
    /// A quota may demand them, and a LimitRange's default may be below a request.
    limits: bool,
}

/// Limits throttle and kill, so they are set only where a pod isn't admitted without.
pub(super) const SIZINGS: [Sizing; 4] = [
    Sizing { defaults: true, limits: false },
    Sizing { defaults: false, limits: false },
    Sizing { defaults: false, limits: true },
    Sizing { defaults: true, limits: true },
];

/// The template's first container is the engine's.
pub(super) fn pod(template: &Value, launch: &Launch, default_image: &str, sizing: Sizing) -> Value {
    let (name, needs) = (launch.key.to_string(), &launch.needs);
    let mut pod = json!({"spec": {"automountServiceAccountToken": false, "enableServiceLinks": false}});
    merge(&mut pod, template.clone());
    let mut containers =
        pod["spec"].get_mut("containers").and_then(Value::as_array_mut).map(std::mem::take).unwrap_or_default();
    containers.resize(containers.len().max(1), json!({}));
    let mut engine = json!({"name": "engine"});
    merge(&mut engine, containers[0].take());
    merge(&mut engine, container(needs, default_image));
    if needs.image.is_some() {
        merge(&mut pod, bring_program(&mut engine, default_image, sizing));
    } else if engine["command"].is_null() {
        merge(&mut engine, json!({"command": ["offshoot", "engine"]}));
    }
    size(&mut engine, sizing);
    containers[0] = engine;
    let own = json!({
        "apiVersion": "v1",
        "kind": "Pod",
        "metadata": {
            "name": name,
            "labels": {"app.kubernetes.io/name": "offshoot-engine", "offshoot/session": launch.key.session},
            "annotations": {NEEDS_ANNOTATION: json!(needs).to_string()},
        },
        "spec": {
            // Only an engine's parent may have its work redone.
            "restartPolicy": "Never",
            "nodeSelector": super::labels::wanted(needs).collect::<Value>(),
            "containers": containers,
            "volumes": [{"name": "ticket", "secret": {"secretName": name}}, {"name": "scratch", "emptyDir": {}}],
        },
    });
    merge(&mut pod, own);
    pod
}

/// Has an image that knows nothing of Offshoot run an engine. Gives what the pod needs for that.
fn bring_program(engine: &mut Value, default_image: &str, sizing: Sizing) -> Value {
    let mounts = json!([{"name": "offshoot", "mountPath": PROGRAM_FOLDER}]);
    let mut init = json!({
        "name": "offshoot",
        "image": default_image,
        "command": ["sh", "-ec", COPY_PROGRAM, PROGRAM_FOLDER],
        "volumeMounts": mounts,
        "resources": engine["resources"],
        "securityContext": engine["securityContext"],
        "terminationMessagePolicy": "FallbackToLogsOnError",
    });
    size(&mut init, sizing);
    let added = engine["env"].as_array().into_iter().flatten().filter_map(|variable| variable["name"].as_str());
    let added = Vec::from_iter(added.chain([ADDED_ENV_VARIABLE])).join(",");
    merge(engine, json!({"volumeMounts": mounts, "env": [{"name": ADDED_ENV_VARIABLE, "value": added}]}));
    engine["command"] = json!([format!("{PROGRAM_FOLDER}/offshoot"), "engine"]);
    json!({"spec": {"initContainers": [init], "volumes": [{"name": "offshoot", "emptyDir": {}}]}})
}

fn size(engine: &mut Value, Sizing { defaults, limits }: Sizing) {
    let given = engine["resources"].clone();
    let unlimited = |name: &str| given["limits"][name].is_null();
    for (name, request) in
        given["requests"].as_object().into_iter().flatten().filter(|(name, _)| limits && unlimited(name))
    {
        merge(engine, json!({"resources": {"limits": {name: request}}}));
    }
    for (name, request, limit) in DEFAULTS {
        if defaults && unlimited(name) && given["requests"][name].is_null() {
            let limit = limits.then(|| json!({name: limit}));
            merge(engine, json!({"resources": {"requests": {name: request}, "limits": limit}}));
        }
    }
}

fn container(needs: &Needs, default_image: &str) -> Value {
    let amounts = |named: &[(&str, Option<u64>)]| -> Value {
        named
            .iter()
            .filter_map(|&(name, amount)| Some((name, amount.filter(|amount| *amount > 0)?.to_string())))
            .collect()
    };
    json!({
        "image": needs.image.as_deref().unwrap_or(default_image),
        "env": [{"name": Ticket::FILE_VARIABLE, "value": format!("{TICKET_FOLDER}/ticket")}],
        "volumeMounts": [
            {"name": "ticket", "mountPath": TICKET_FOLDER, "readOnly": true},
            {"name": "scratch", "mountPath": SCRATCH_FOLDER},
        ],
        "resources": {
            "requests": amounts(&[("cpu", needs.cpus), ("memory", needs.memory), ("ephemeral-storage", needs.disk)]),
            "limits": amounts(&[("nvidia.com/gpu", needs.gpus)]),
        },
        "terminationMessagePolicy": "FallbackToLogsOnError",
    })
}

/// Objects are merged, lists are joined, and otherwise `more` wins.
fn merge(base: &mut Value, more: Value) {
    match (base, more) {
        (Value::Object(base), Value::Object(more)) => {
            more.into_iter().for_each(|(key, value)| merge(base.entry(key).or_insert(Value::Null), value));
        }
        (Value::Array(base), Value::Array(more)) => base.extend(more),
        (_, Value::Null) => {}
        (base, more) => *base = more,
    }
}

pub(super) fn secret(launch: &Launch, listen: Option<IpAddr>, pod: &Value) -> io::Result<Value> {
    // The name is short, since commands work below it and the path of a Unix socket is limited.
    let ticket = launch.ticket(format!("{SCRATCH_FOLDER}/e").into(), listen);
    let name = launch.key.to_string();
    Ok(json!({
        "apiVersion": "v1",
        "kind": "Secret",
        "metadata": {
            "name": name,
            "ownerReferences": [{"apiVersion": "v1", "kind": "Pod", "name": name, "uid": pod["metadata"]["uid"]}],
        },
        "immutable": true,
        "stringData": {"ticket": String::from_utf8_lossy(&ticket.to_line()?)},
    }))
}

pub(super) fn needs(pod: &Value) -> Needs {
    let text = pod["metadata"]["annotations"][NEEDS_ANNOTATION].as_str();
    text.and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default()
}
