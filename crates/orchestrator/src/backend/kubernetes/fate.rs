//! What a pod's status says of its engine.
//!
//! Only its node knows that an engine has ended. A deletion by force doesn't wait for the node, and the control plane
//! marks the pods of a node that it has given up as failed, while they may still run.

use crate::Ticket;
use serde_json::Value;

const MESSAGE_CHARS_MAX: usize = 1024;
/// The kubelet's reasons for a container that waits because something went wrong.
const OBSTACLES: [&str; 9] = [
    "CreateContainerConfigError",
    "CreateContainerError",
    "ErrImageNeverPull",
    "ErrImagePull",
    "ImageInspectError",
    "ImagePullBackOff",
    "InvalidImageName",
    "RegistryUnavailable",
    "SignatureValidationFailed",
];

pub(super) enum Fate {
    /// Or waiting for a node, which an autoscaler may be adding.
    Alive,
    /// It can't start, or it may be running where nobody sees it.
    Unaccounted(String),
    Ended(String),
}

pub(super) fn fate(pod: &Value, deleted: bool) -> Fate {
    let (status, engine) = (&pod["status"], engine_state(pod));
    let is_over = status["phase"] == "Failed" || status["phase"] == "Succeeded";
    let mut states = items(&status["initContainerStatuses"]).map(|container| &container["state"]).chain([engine]);
    let obstacle = states.find(|state| OBSTACLES.iter().any(|reason| state["waiting"]["reason"] == *reason));
    let mut inits = items(&status["initContainerStatuses"]).map(|container| &container["state"]["terminated"]);
    let failed_init = inits.find(|end| is_over && end["exitCode"].as_i64().is_some_and(|code| code != 0));
    if let Some(code) = engine["terminated"]["exitCode"].as_i64() {
        Fate::Ended(format!("its pod ended with status {code} ({})", why(&engine["terminated"])))
    } else if let Some(end) = failed_init.filter(|_| engine["running"].is_null()) {
        Fate::Ended(format!("an init container of its pod failed ({})", why(end)))
    } else if is_over && status["reason"].is_string() && engine["running"].is_null() {
        // The kubelet gives a reason when it turns a pod away or evicts it.
        Fate::Ended(format!("its pod ended ({})", why(status)))
    } else if deleted && pod["spec"]["nodeName"].is_null() {
        Fate::Ended("its pod was deleted".to_owned())
    } else if deleted || is_over {
        let what = if deleted { "was deleted" } else { "failed" };
        Fate::Unaccounted(format!("its pod {what}, with no word of the engine from its node"))
    } else if let Some(state) = obstacle.filter(|_| engine["running"].is_null()) {
        Fate::Unaccounted(format!("its pod cannot start ({})", why(&state["waiting"])))
    } else {
        Fate::Alive
    }
}

/// The engine's container is known by its ticket, since a service mesh may put its own first.
fn engine_state(pod: &Value) -> &Value {
    let has_ticket = |container: &&Value| items(&container["env"]).any(|it| it["name"] == Ticket::FILE_VARIABLE);
    let name = items(&pod["spec"]["containers"]).find(has_ticket).map(|container| &container["name"]);
    let engine = items(&pod["status"]["containerStatuses"]).find(|container| Some(&container["name"]) == name);
    engine.map_or(&Value::Null, |engine| &engine["state"])
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

fn why(detail: &Value) -> String {
    let words: Vec<_> = ["reason", "message"].iter().filter_map(|key| detail[key].as_str()).collect();
    words.join(": ").trim().chars().take(MESSAGE_CHARS_MAX).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    fn fate_of(status: Value) -> Fate {
        let engine = json!({"name": "engine", "env": [{"name": Ticket::FILE_VARIABLE}]});
        fate(&json!({"spec": {"nodeName": "node", "containers": [{"name": "proxy"}, engine]}, "status": status}), false)
    }

    #[test]
    fn a_container_that_was_put_first_is_not_taken_for_the_engine() {
        let ended = |name| json!({"containerStatuses": [{"name": name, "state": {"terminated": {"exitCode": 1}}}]});
        assert!(matches!(fate_of(ended("proxy")), Fate::Alive));
        assert!(matches!(fate_of(ended("engine")), Fate::Ended(_)));
    }

    #[test]
    fn a_failed_init_container_gives_its_last_words() {
        let init = json!({"name": "offshoot", "state": {"terminated": {"exitCode": 1, "message": "not static"}}});
        let status = json!({"phase": "Failed", "initContainerStatuses": [init]});
        assert!(matches!(fate_of(status), Fate::Ended(why) if why.contains("not static")));
    }

    #[test]
    fn a_container_that_cannot_start_holds_the_engine_back() {
        let waiting =
            |list: &str, name, reason| json!({list: [{"name": name, "state": {"waiting": {"reason": reason}}}]});
        assert!(matches!(fate_of(waiting("containerStatuses", "engine", "ContainerCreating")), Fate::Alive));
        for status in [
            waiting("containerStatuses", "engine", "ErrImageNeverPull"),
            waiting("initContainerStatuses", "init", "ErrImagePull"),
        ] {
            assert!(matches!(fate_of(status), Fate::Unaccounted(why) if why.contains("ErrImage")));
        }
    }
}
