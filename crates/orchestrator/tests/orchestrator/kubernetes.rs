use crate::cluster::{Cluster, PODS, SECRETS};
use crate::support::{Orchestrator, Run, Stage, assert_refused, words};
use offshoot_fleet::{EngineId, Notice};
use offshoot_graph::Needs;
use reqwest::Method;
use serde_json::{Value, json};
use std::time::Duration;

async fn pods(cluster: &Cluster, count: usize) -> Vec<Value> {
    for _ in 0..600 {
        let pods = cluster.admin.pods().await;
        if pods.len() == count {
            return pods;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("there were never {count} pods");
}

#[tokio::test]
#[ignore = "needs etcd and kube-apiserver on the PATH"]
async fn engines_are_pods() {
    let (stage, cluster) = (Stage::new(), Cluster::start().await);
    tokio::spawn(cluster.kubelet(stage.engine_command()));
    let template = stage.0.path().join("pod.json");
    let spec = json!({"priorityClassName": "system-node-critical", "containers": [{"imagePullPolicy": "Always"}]});
    std::fs::write(&template, format!("\u{feff}{}\r\n", json!({"spec": spec}))).unwrap();
    let line =
        format!("--backend kubernetes --reap-after 5s --image usual --kube-url {} --kube-account", cluster.admin.url);
    let mut orchestrator =
        Orchestrator::start(words(&line, &[&cluster.account(), "--pod-template".as_ref(), &template])).await;
    let mut run = orchestrator.run();

    let (tags, os, image) = (vec!["gpu".into(), "zone=a".into()], Some("linux".into()), Some("special".into()));
    let needs = Needs {
        tags,
        os,
        arch: Some("arm64".into()),
        image,
        cpus: Some(2),
        memory: Some(1 << 30),
        disk: Some(5_000_000_000),
        gpus: Some(1),
        ..Needs::default()
    };
    assert_eq!(run.start(1, needs).await, Notice::Accepted { engine: 1 });
    let kept = stage.started(1).await;
    assert_eq!(kept.ticket.bootstrap, b"keys");
    let pod = pods(&cluster, 1).await.remove(0);
    let container = &pod["spec"]["containers"][0];
    assert_eq!(
        pod["spec"]["nodeSelector"],
        json!({"offshoot/gpu": "true", "zone": "a", "kubernetes.io/os": "linux", "kubernetes.io/arch": "arm64"})
    );
    let requests = json!({"cpu": "2", "memory": "1073741824", "ephemeral-storage": "5G", "nvidia.com/gpu": "1"});
    assert_eq!(container["resources"], json!({"requests": requests, "limits": {"nvidia.com/gpu": "1"}}));
    assert_eq!([&container["image"], &container["imagePullPolicy"]], ["special", "Always"]);
    assert_eq!(container["command"], json!(["/.offshoot/offshoot", "engine"]));
    let init = &pod["spec"]["initContainers"][0];
    assert_eq!(init["image"], "usual");
    assert!(container["volumeMounts"].as_array().unwrap().contains(&init["volumeMounts"][0]));
    assert_eq!(pod["spec"]["priorityClassName"], "system-node-critical");
    assert!(!pod.to_string().contains("a2V5cw"), "the run's keys are in the pod");
    let secret = cluster.admin.get(SECRETS).await.unwrap()["items"][0].take();
    assert_eq!(secret["metadata"]["ownerReferences"][0]["uid"], pod["metadata"]["uid"]);

    let missing = Needs { image: Some("missing".into()), ..Needs::default() };
    let misspelt = Needs { tags: vec!["not a label".into()], ..Needs::default() };
    run.start_eventually(2, missing).await;
    assert_refused(run.next_about(2).await, "ErrImagePull", false);
    run.release(2);
    assert_refused(run.start(3, misspelt).await, "not a label", true);

    orchestrator.abandon_engine(&stage, 9).await;
    orchestrator.restart().await;
    assert_eq!(pods(&cluster, 1).await[0]["metadata"]["uid"], pod["metadata"]["uid"]);
    assert!(kept.is_alive());
    kept.signal("KILL");
    assert!(run.expect_exit(1).await.contains("status 137"));
    pods(&cluster, 0).await;

    run.start_eventually(4, Needs::default()).await;
    stage.started(4).await;
    let pod = pods(&cluster, 1).await.remove(0);
    assert_eq!(pod["spec"]["containers"][0]["image"], "usual");
    assert_eq!(pod["spec"]["containers"][0]["command"], json!(["offshoot", "engine"]));
    assert!(pod["spec"]["initContainers"].is_null());
    let path = format!("{PODS}/{}", pod["metadata"]["name"].as_str().unwrap());
    cluster.admin.try_call(Method::DELETE, &path, "application/json", String::new()).await.unwrap();
    run.expect_exit(4).await;

    run.start_eventually(5, Needs::default()).await;
    pods(&cluster, 1).await;
    run.client.close().await;
    pods(&cluster, 0).await;
}

/// A cluster with no kubelet, in which a test speaks for the nodes.
struct Nodes {
    cluster: Cluster,
    run: Run,
    _orchestrator: Orchestrator,
}

impl Nodes {
    async fn start() -> Self {
        let cluster = Cluster::start().await;
        let line = format!("--backend kubernetes --image any --kube-url {} --kube-account", cluster.admin.url);
        let orchestrator = Orchestrator::start(words(&line, &[&cluster.account()])).await;
        Self { cluster, run: orchestrator.run(), _orchestrator: orchestrator }
    }

    async fn call(&self, method: Method, path: &str, body: Value) -> Value {
        let kind = if method == Method::PATCH { "application/merge-patch+json" } else { "application/json" };
        self.cluster.admin.try_call(method, path, kind, body.to_string()).await.unwrap()
    }

    /// Starts the only engine, puts it on a node, and gives its pod's path.
    async fn place(&mut self, engine: EngineId, status: Value) -> String {
        pods(&self.cluster, 0).await;
        self.run.start_eventually(engine, Needs::default()).await;
        let name = pods(&self.cluster, 1).await[0]["metadata"]["name"].take();
        let path = format!("{PODS}/{}", name.as_str().unwrap());
        let binding = json!({"metadata": {"name": name}, "target": {"name": "node"}});
        self.call(Method::POST, &format!("{path}/binding"), binding).await;
        self.call(Method::PATCH, &format!("{path}/status"), json!({"status": status})).await;
        path
    }

    async fn force_out(&self, path: &str) {
        // The orchestrator may have been first.
        let path = format!("{path}?gracePeriodSeconds=0");
        _ = self.cluster.admin.try_call(Method::DELETE, &path, "application/json", String::new()).await;
    }
}

fn running(phase: &str) -> Value {
    json!({"phase": phase, "containerStatuses": [{"name": "engine", "state": {"running": {}}}]})
}

#[tokio::test]
#[ignore = "needs etcd and kube-apiserver on the PATH"]
async fn only_its_node_can_say_that_an_engine_has_ended() {
    let mut nodes = Nodes::start().await;
    let pod = nodes.place(1, running("Running")).await;
    nodes.force_out(&pod).await;
    assert_refused(nodes.run.next_about(1).await, "its node", false);

    // As the control plane does to the pods of a node that it has given up.
    let pod = nodes.place(2, running("Failed")).await;
    assert_refused(nodes.run.next_about(2).await, "its node", false);
    nodes.force_out(&pod).await;

    nodes.place(3, json!({"phase": "Failed", "reason": "OutOfcpu"})).await;
    assert!(nodes.run.expect_exit(3).await.contains("OutOfcpu"));
}

#[tokio::test]
#[ignore = "needs etcd and kube-apiserver on the PATH"]
async fn a_released_pod_keeps_its_room_until_its_node_has_stopped_it() {
    let mut nodes = Nodes::start().await;
    let path = nodes.place(1, running("Running")).await;
    nodes.run.release(1);
    for _ in 0..600 {
        let pod = nodes.call(Method::GET, &path, Value::Null).await;
        if let Some(grace) = pod["metadata"]["deletionGracePeriodSeconds"].as_u64() {
            return assert_eq!(grace, 1);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("it was never deleted");
}

#[tokio::test]
#[ignore = "needs etcd and kube-apiserver on the PATH"]
async fn the_orchestrator_may_run_under_the_restricted_standard() {
    let nodes = Nodes::start().await;
    let labels = json!({"pod-security.kubernetes.io/enforce": "restricted"});
    nodes.call(Method::POST, "api/v1/namespaces", json!({"metadata": {"name": "strict", "labels": labels}})).await;
    let path = "apis/apps/v1/namespaces/offshoot/deployments/orchestrator";
    let spec = nodes.call(Method::GET, path, Value::Null).await["spec"]["template"]["spec"].take();
    let pod = json!({"metadata": {"name": "orchestrator"}, "spec": spec});
    assert_eq!(nodes.call(Method::POST, "api/v1/namespaces/strict/pods", pod).await["status"]["phase"], "Pending");
}

#[tokio::test]
#[ignore = "needs etcd and kube-apiserver on the PATH"]
async fn a_misspelt_field_of_the_template_is_refused_by_its_name() {
    let (stage, cluster) = (Stage::new(), Cluster::start().await);
    let template = stage.0.path().join("pod.json");
    std::fs::write(&template, json!({"spec": {"nodeselector": {"pool": "builds"}}}).to_string()).unwrap();
    let line = format!("--backend kubernetes --image any --kube-url {} --kube-account", cluster.admin.url);
    let orchestrator =
        Orchestrator::start(words(&line, &[&cluster.account(), "--pod-template".as_ref(), &template])).await;
    let mut nodes = Nodes { cluster, run: orchestrator.run(), _orchestrator: orchestrator };
    assert_refused(nodes.second_answer(1, Needs::default()).await, "spec.nodeselector", true);
}

impl Nodes {
    /// Starts the only engine, and gives its container's resources.
    async fn resources(&mut self, engine: EngineId, needs: Needs) -> Value {
        self.run.start_eventually(engine, needs).await;
        let resources = pods(&self.cluster, 1).await[0]["spec"]["containers"][0]["resources"].take();
        self.run.release(engine);
        pods(&self.cluster, 0).await;
        resources
    }

    /// The answer to a second request, once the first has failed.
    async fn second_answer(&mut self, engine: EngineId, needs: Needs) -> Notice {
        self.run.start_eventually(engine, needs.clone()).await;
        assert_refused(self.run.next_about(engine).await, "Kubernetes answered", false);
        self.run.release(engine);
        self.run.start(engine + 1, needs).await
    }
}

fn cpus(count: u64) -> Needs {
    Needs { cpus: Some(count), ..Needs::default() }
}

/// For admission to learn of a new rule, which nothing reports.
async fn settle() {
    tokio::time::sleep(Duration::from_secs(2)).await;
}

#[tokio::test]
#[ignore = "needs etcd and kube-apiserver on the PATH"]
async fn pods_have_requests_and_fit_a_limit_range() {
    let mut nodes = Nodes::start().await;
    assert_eq!(nodes.resources(1, Needs::default()).await, json!({"requests": {"cpu": "100m", "memory": "256Mi"}}));
    let limits = json!({"type": "Container", "min": {"cpu": "200m"}, "default": {"cpu": "500m"}, "max": {"cpu": "4"}});
    let range = json!({"metadata": {"name": "range"}, "spec": {"limits": [limits]}});
    nodes.call(Method::POST, "api/v1/namespaces/offshoot/limitranges", range).await;
    settle().await;
    assert_eq!(nodes.resources(2, Needs::default()).await["requests"]["cpu"], "500m");
    assert_eq!(nodes.resources(3, cpus(2)).await["limits"]["cpu"], "2");
    assert_refused(nodes.second_answer(4, cpus(8)).await, "maximum cpu", true);
}

#[tokio::test]
#[ignore = "needs etcd and kube-apiserver on the PATH"]
async fn a_quota_is_met_or_queued_for_or_refused_for_good() {
    const QUOTAS: &str = "api/v1/namespaces/offshoot/resourcequotas";
    let mut nodes = Nodes::start().await;
    let hard = json!({"limits.cpu": "4", "limits.memory": "100Gi"});
    nodes.call(Method::POST, QUOTAS, json!({"metadata": {"name": "q"}, "spec": {"hard": hard}})).await;
    // There is no controller to count what is in use.
    let status = json!({"status": {"hard": hard, "used": {"limits.cpu": "2", "limits.memory": "0"}}});
    nodes.call(Method::PATCH, &format!("{QUOTAS}/q/status"), status).await;
    settle().await;
    assert_eq!(nodes.resources(1, Needs::default()).await["limits"], json!({"cpu": "1", "memory": "2Gi"}));
    assert_refused(nodes.second_answer(2, cpus(8)).await, "exceeded quota", true);
    assert!(matches!(nodes.second_answer(4, cpus(3)).await, Notice::Queued { .. }));
}
