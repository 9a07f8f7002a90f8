//! One SeaweedFS server on loopback, shared by the tests that are running.

#[path = "ports.rs"]
pub mod ports;

use object_store::ObjectStoreExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};
use tempfile::TempDir;

const KEY: &str = "test-key";
const SECRET: &str = "test-secret";
const START_TIME_MAX: Duration = Duration::from_secs(120);
const STARTS_MAX: usize = 3;

struct Server {
    process: Child,
    endpoint: String,
    _folder: TempDir,
}

impl Server {
    fn start() -> Self {
        (0..STARTS_MAX).find_map(|_| Self::try_start()).expect("`weed` keeps exiting")
    }

    /// It exits if another program takes one of its ports first.
    fn try_start() -> Option<Self> {
        let folder = tempfile::tempdir().unwrap();
        let credentials = format!(r#"[{{"accessKey": "{KEY}", "secretKey": "{SECRET}"}}]"#);
        let identity = format!(
            r#"{{"name": "test", "credentials": {credentials}, "actions": ["Admin", "Read", "Write", "List"]}}"#
        );
        std::fs::write(folder.path().join("s3.json"), format!(r#"{{"identities": [{identity}]}}"#)).unwrap();
        let mut command = Command::new("weed");
        command.current_dir(folder.path()).args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3"]);
        command.args(["-s3.config=s3.json", "-s3.port.iceberg=0", "-master.telemetry=false", "-master.peers=none"]);
        command.args(["-master.volumeSizeLimitMB=512", "-volume.max=32", "-volume.minFreeSpace=0"]);
        command.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        let flags =
            ["s3", "master", "volume", "filer"].map(|part| [format!("-{part}.port"), format!("-{part}.port.grpc")]);
        let ports = Vec::from_iter(flags.as_flattened().iter().map(|_| ports::reserve()));
        command.args(flags.as_flattened().iter().zip(&ports).map(|(flag, port)| format!("{flag}={port}")));
        let process = command.stdout(Stdio::null()).spawn().expect("`weed` is on PATH");
        let mut server = Self { process, endpoint: format!("http://127.0.0.1:{}", ports[0]), _folder: folder };
        // An administrator's first put makes the bucket. The server then holds up every other until it is 15 s old.
        let (client, started) = (client_for(&server.endpoint), Instant::now());
        for _ in 0..2 {
            while let Err(error) = block_on(client.put(&"ready".into(), vec![1; 1 << 20].into())) {
                assert!(started.elapsed() < START_TIME_MAX, "{error}");
                if server.process.try_wait().unwrap().is_some() {
                    return None;
                }
                std::thread::sleep(Duration::from_millis(100));
            }
        }
        Some(server)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// Runs a test with the bucket `s3://test` at hand.
pub fn with_bucket(test: impl FnOnce()) {
    with_bucket_behind(|server| vec![("AWS_ENDPOINT_URL", server.into())], test);
}

/// `lead_to` gets the server's URL, and gives the variables by which the test reaches it.
pub fn with_bucket_behind(lead_to: impl FnOnce(&str) -> Vec<(&'static str, String)>, test: impl FnOnce()) {
    static SHARED: Mutex<Weak<Server>> = Mutex::new(Weak::new());
    let set_up = || {
        let mut shared = SHARED.lock().unwrap();
        let server = shared.upgrade().unwrap_or_else(|| Arc::new(Server::start()));
        *shared = Arc::downgrade(&server);
        let mut variables = lead_to(&server.endpoint);
        variables.extend([("AWS_ACCESS_KEY_ID", KEY.into()), ("AWS_SECRET_ACCESS_KEY", SECRET.into())]);
        (server, variables)
    };
    crate::in_own_process(set_up, test);
}

pub fn client_for(endpoint: &str) -> AmazonS3 {
    let builder = AmazonS3Builder::new().with_endpoint(endpoint).with_allow_http(true).with_bucket_name("test");
    builder.with_access_key_id(KEY).with_secret_access_key(SECRET).build().unwrap()
}

pub fn client() -> AmazonS3 {
    client_for(&std::env::var("AWS_ENDPOINT_URL").unwrap())
}

pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

pub fn put(key: &str, content: &[u8]) {
    block_on(client().put(&object_store::path::Path::parse(key).unwrap(), content.to_vec().into())).unwrap();
}

pub fn get(key: &str) -> Option<Vec<u8>> {
    match block_on(async { client().get(&object_store::path::Path::parse(key).unwrap()).await?.bytes().await }) {
        Err(object_store::Error::NotFound { .. }) => None,
        content => Some(content.unwrap().into()),
    }
}

pub fn keys(prefix: &str) -> Vec<String> {
    use futures::TryStreamExt;
    use object_store::ObjectStore;
    block_on(client().list(Some(&prefix.into())).map_ok(|meta| meta.location.to_string()).try_collect()).unwrap()
}
