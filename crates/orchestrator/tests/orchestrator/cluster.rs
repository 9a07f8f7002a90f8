//! A real Kubernetes API server on loopback, with the shipped manifests applied, and a stand-in for a kubelet.

#[path = "../../../storage/tests/remote/ports.rs"]
mod ports;

use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::Method;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};
use tokio::process::{Child, Command};

pub const PODS: &str = "api/v1/namespaces/offshoot/pods";
pub const SECRETS: &str = "api/v1/namespaces/offshoot/secrets";
const ADMIN_TOKEN: &str = "the-administrator";
const START_TIME_MAX: Duration = Duration::from_secs(120);

pub struct Cluster {
    pub admin: Admin,
    _servers: [Child; 2],
    folder: tempfile::TempDir,
}

#[derive(Clone)]
pub struct Admin {
    pub url: String,
    client: reqwest::Client,
}

impl Admin {
    pub async fn try_call(&self, method: Method, path: &str, kind: &str, body: String) -> Result<Value, String> {
        let request = self.client.request(method, format!("{}/{path}", self.url)).bearer_auth(ADMIN_TOKEN);
        let response =
            request.header("content-type", kind).body(body).send().await.map_err(|error| error.to_string())?;
        let (status, text) = (response.status(), response.text().await.unwrap_or_default());
        if status.is_success() { Ok(serde_json::from_str(&text).unwrap_or_default()) } else { Err(text) }
    }

    pub async fn get(&self, path: &str) -> Result<Value, String> {
        self.try_call(Method::GET, path, "application/json", String::new()).await
    }

    pub async fn pods(&self) -> Vec<Value> {
        self.get(PODS).await.unwrap()["items"].as_array().unwrap().clone()
    }

    async fn set_state(&self, name: &str, state: Value) {
        let status = json!({"status": {"containerStatuses": [{"name": "engine", "state": state}]}});
        // The pod may have been deleted meanwhile.
        _ = self
            .try_call(
                Method::PATCH,
                &format!("{PODS}/{name}/status"),
                "application/merge-patch+json",
                status.to_string(),
            )
            .await;
    }
}

impl Cluster {
    pub async fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let key = rcgen::KeyPair::generate().unwrap();
        for (kind, der) in
            [("PRIVATE", key.serialize_der()), ("PUBLIC", rcgen::PublicKeyData::subject_public_key_info(&key))]
        {
            let pem =
                format!("-----BEGIN {kind} KEY-----\n{}\n-----END {kind} KEY-----\n", BASE64_STANDARD.encode(der));
            std::fs::write(folder.path().join(kind), pem).unwrap();
        }
        std::fs::write(folder.path().join("tokens"), format!("{ADMIN_TOKEN},admin,admin,system:masters\n")).unwrap();
        let [port, store, peer] = [(); 3].map(|()| ports::reserve());
        let [store, peer] = [store, peer].map(|port| format!("http://127.0.0.1:{port}"));
        let serve = |line: &str| {
            let mut words = line.split_whitespace();
            let mut command = Command::new(words.next().unwrap());
            command.args(words).current_dir(folder.path()).stdout(Stdio::null());
            command.kill_on_drop(true).spawn().expect("etcd and kube-apiserver must be on the PATH")
        };
        let servers = [
            serve(&format!(
                "etcd --listen-client-urls {store} --advertise-client-urls {store} --listen-peer-urls {peer}
                --initial-advertise-peer-urls {peer} --initial-cluster default={peer}"
            )),
            serve(&format!(
                "kube-apiserver --etcd-servers {store} --cert-dir certs --secure-port {port} --bind-address 127.0.0.1
                --advertise-address 127.0.0.1 --endpoint-reconciler-type none --service-cluster-ip-range 10.0.0.0/24
                --service-account-key-file PUBLIC --service-account-signing-key-file PRIVATE
                --service-account-issuer test
                --token-auth-file tokens --authorization-mode RBAC --disable-admission-plugins ServiceAccount
                --enable-admission-plugins OwnerReferencesPermissionEnforcement"
            )),
        ];
        let admin = ready(format!("https://127.0.0.1:{port}"), &folder.path().join("certs/apiserver.crt")).await;
        let cluster = Self { admin, _servers: servers, folder };
        cluster.install().await;
        cluster
    }

    /// The orchestrator's service account, as a pod would see it.
    pub fn account(&self) -> PathBuf {
        self.folder.path().join("account")
    }

    async fn install(&self) {
        for manifest in include_str!("../../../../deploy/kubernetes.yaml").split("\n---\n") {
            let field = |name| manifest.lines().find_map(|line| line.strip_prefix(name)).unwrap();
            let (version, kind) = (field("apiVersion: "), field("kind: ").to_lowercase());
            let root = if version == "v1" { "api" } else { "apis" };
            let scope = if kind == "namespace" { "" } else { "namespaces/offshoot/" };
            let path = format!("{root}/{version}/{scope}{kind}s?fieldValidation=Strict");
            self.admin.try_call(Method::POST, &path, "application/yaml", manifest.to_owned()).await.unwrap();
        }
        let path = "api/v1/namespaces/offshoot/serviceaccounts/orchestrator/token";
        let granted = self.admin.try_call(Method::POST, path, "application/json", "{}".into()).await.unwrap();
        std::fs::create_dir(self.account()).unwrap();
        std::fs::write(self.account().join("token"), granted["status"]["token"].as_str().unwrap()).unwrap();
        std::fs::write(self.account().join("namespace"), "offshoot").unwrap();
        std::fs::copy(self.folder.path().join("certs/apiserver.crt"), self.account().join("ca.crt")).unwrap();
    }

    /// Runs `command` for each pod, whatever its image, except that the image `missing` can't be pulled.
    pub fn kubelet(&self, command: Vec<String>) -> impl Future<Output = ()> + use<> {
        let (admin, folder) = (self.admin.clone(), self.folder.path().to_owned());
        async move {
            let mut running: HashMap<String, Option<Child>> = HashMap::new();
            loop {
                let pods = admin.pods().await;
                running.retain(|name, _| pods.iter().any(|pod| pod["metadata"]["name"] == *name));
                for pod in pods {
                    let name = pod["metadata"]["name"].as_str().unwrap();
                    if let Some(child) = running.get_mut(name) {
                        if let Some(status) = child.as_mut().and_then(|child| child.try_wait().unwrap()) {
                            *child = None;
                            admin
                                .set_state(name, json!({"terminated": {"exitCode": status.code().unwrap_or(137)}}))
                                .await;
                        }
                    } else if pod["spec"]["containers"][0]["image"] == "missing" {
                        admin
                            .set_state(name, json!({"waiting": {"reason": "ErrImagePull", "message": "not found"}}))
                            .await;
                    } else if let Some(child) = run_pod(&admin, &pod, &command, &folder.join(name)).await {
                        running.insert(name.to_owned(), Some(child));
                    }
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

/// The pod's volumes are folders under `root`. None while its secret doesn't exist.
async fn run_pod(admin: &Admin, pod: &Value, command: &[String], root: &Path) -> Option<Child> {
    let list = |value: &Value| value.as_array().unwrap().clone();
    let under_root = |path: &Value| root.join(path.as_str().unwrap().trim_start_matches('/'));
    let container = &pod["spec"]["containers"][0];
    for mount in list(&container["volumeMounts"]) {
        let volume = list(&pod["spec"]["volumes"]).into_iter().find(|volume| volume["name"] == mount["name"]).unwrap();
        std::fs::create_dir_all(under_root(&mount["mountPath"])).unwrap();
        let Some(secret) = volume["secret"]["secretName"].as_str() else { continue };
        for (file, data) in admin.get(&format!("{SECRETS}/{secret}")).await.ok()?["data"].as_object().unwrap() {
            let text = String::from_utf8(BASE64_STANDARD.decode(data.as_str().unwrap()).unwrap()).unwrap();
            let text = text.replace(r#""scratch":""#, &format!(r#""scratch":"{}"#, root.display()));
            std::fs::write(under_root(&mount["mountPath"]).join(file), text.replace("\"0.0.0.0\"", "\"127.0.0.1\""))
                .unwrap();
        }
    }
    let env = list(&container["env"])
        .into_iter()
        .map(|it| (it["name"].as_str().unwrap().to_owned(), under_root(&it["value"])));
    Some(
        Command::new(&command[0])
            .args(&command[1..])
            .envs(env)
            .stdin(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap(),
    )
}

async fn ready(url: String, certificate: &Path) -> Admin {
    let began = Instant::now();
    loop {
        let roots =
            reqwest::Certificate::from_pem_bundle(&std::fs::read(certificate).unwrap_or_default()).unwrap_or_default();
        if let Ok(client) = reqwest::Client::builder().tls_certs_only(roots).no_proxy().build() {
            let admin = Admin { url: url.clone(), client };
            if admin.get("readyz").await.is_ok() {
                return admin;
            }
        }
        assert!(began.elapsed() < START_TIME_MAX, "the API server didn't start");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
