//! Real runs through the orchestrator as a service, which is killed while they work.
#![cfg(unix)]

#[path = "../../orchestrator/tests/orchestrator/cluster.rs"]
mod cluster;
mod places;

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

const WAIT_MAX: Duration = Duration::from_secs(120);

/// Two items wait at a gate, two engines deep. The third needs its engines only after that.
const PROGRAM: &str = r#"
treatment wait(folder: String, n: Int) -> Stream<Byte> {
    sh('''
        touch "$FOLDER/at-gate-$N"
        while [ -d "$FOLDER" ] && [ ! -e "$FOLDER/open" ]; do sleep 0.05; done
        echo "item $N"
    ''', env: { FOLDER: folder, N: "{n}" }).stdout on engine(tags: ["inner"])
}

treatment main(folder: String) {
    range(3) | each(n => wait(folder, n) on engine(tags: ["outer"]), width: 2) | write("{folder}/out")
}
"#;

struct Site(tempfile::TempDir);

impl Site {
    fn new() -> Self {
        let site = Self(tempfile::tempdir().unwrap());
        std::fs::write(site.path("token"), "a token that is long enough\r\n").unwrap();
        std::fs::create_dir(site.path("keys")).unwrap();
        std::fs::copy(site.path("token"), site.path("keys/token")).unwrap();
        std::fs::write(site.path("main.flow"), PROGRAM).unwrap();
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn start(&self, line: &str, path: Option<&Path>) -> Child {
        let mut command = Command::new(places::binary());
        command.args(line.split_whitespace()).args(path).args(["--token-file", "keys/token"]).current_dir(&self.0);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
    }

    /// Also gives its URL.
    async fn orchestrator(&self, address: &str, line: &str, path: Option<&Path>) -> (Child, String) {
        let mut child = self.start(&format!("orchestrator --listen {address} {line}"), path);
        let url = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await.unwrap();
        (child, url.expect("the orchestrator didn't start"))
    }

    /// Runs the program, and kills and restarts the orchestrator while the gate is shut. Gives its successor.
    async fn run_through_restart(&self, mut orchestrator: Child, url: &str, line: &str, path: Option<&Path>) -> Child {
        let folder = PathBuf::from(format!("folder={}", self.0.path().display()));
        let mut run = self.start(&format!("run main.flow --events events --orchestrator {url}"), Some(&folder));
        eventually("the gate", async || self.path("at-gate-0").exists() && self.path("at-gate-1").exists()).await;
        orchestrator.kill().await.unwrap();
        let (successor, _) = self.orchestrator(&url["tls://".len()..], line, path).await;
        std::fs::write(self.path("open"), "").unwrap();
        assert!(tokio::time::timeout(WAIT_MAX, run.wait()).await.unwrap().unwrap().success());
        assert_eq!(std::fs::read_to_string(self.path("out")).unwrap(), "item 0\nitem 1\nitem 2\n");
        let events = std::fs::read_to_string(self.path("events")).unwrap();
        assert_eq!(
            (events.matches("engine_started").count(), events.matches("engine_lost").count()),
            (6, 0),
            "{events}"
        );
        successor
    }
}

/// A loopback address of its own keeps a port free across a restart.
fn any_address() -> String {
    if cfg!(target_os = "linux") {
        format!("127.{}.{}.1:0", fastrand::u8(1..), fastrand::u8(..))
    } else {
        "127.0.0.1:0".into()
    }
}

async fn eventually(what: &str, check: impl AsyncFn() -> bool) {
    let wait = async {
        while !check().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    assert!(tokio::time::timeout(WAIT_MAX, wait).await.is_ok(), "gave up waiting for {what}");
}

#[tokio::test]
async fn a_run_on_hosts_outlives_its_orchestrator() {
    let site = Site::new();
    let (orchestrator, url) = site.orchestrator(&any_address(), "", None).await;
    let hosts = ["outer --dial-out", "inner"]
        .map(|line| site.start(&format!("host {url} --scratch scratch --tags {line}"), None));
    let _successor = site.run_through_restart(orchestrator, &url, "", None).await;
    for mut host in hosts {
        offshoot_os::terminate_process(host.id().unwrap()).unwrap();
        assert!(tokio::time::timeout(WAIT_MAX, host.wait()).await.unwrap().unwrap().success());
    }
    assert_eq!(site.path("scratch").read_dir().unwrap().count(), 0);
}

#[tokio::test]
#[ignore = "needs etcd and kube-apiserver on the PATH"]
async fn a_run_on_kubernetes_outlives_its_orchestrator() {
    let (site, cluster) = (Site::new(), cluster::Cluster::start().await);
    tokio::spawn(cluster.kubelet(vec![places::binary(), "engine".into()]));
    let line = format!("--backend kubernetes --image any --kube-url {} --kube-account", cluster.admin.url);
    let (orchestrator, url) = site.orchestrator(&any_address(), &line, Some(&cluster.account())).await;
    let _successor = site.run_through_restart(orchestrator, &url, &line, Some(&cluster.account())).await;
    eventually("the pods to go", async || cluster.admin.pods().await.is_empty()).await;
}

/// A site with an orchestrator that has a key of its own, and a program of one step.
async fn fleet(step: &str) -> (Site, Child, String) {
    let site = Site::new();
    std::fs::write(site.path("main.flow"), format!("treatment main() {{ {step} | stdout() }}")).unwrap();
    let (orchestrator, url) = site.orchestrator(&any_address(), "--key-file key", None).await;
    (site, orchestrator, url)
}

impl Site {
    /// Returns once it has joined.
    async fn host(&self, program: &Path, url: &str, line: &str) -> Child {
        let mut command = Command::new(program);
        command.args(["host", url, "--token-file", "keys/token"]).args(line.split_whitespace()).current_dir(&self.0);
        let mut host = command
            .envs([("LD_LIBRARY_PATH", "/driver"), ("LICENCE_SERVER", "here"), ("UNLISTED", "private")])
            .env("OFFSHOOT_TOKEN", "a token in a variable")
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(host.stderr.take().unwrap()).lines();
        while !lines.next_line().await.unwrap().expect("the host ended").contains("joined") {}
        host
    }

    async fn printed(&self, url: &str) -> String {
        let run = self.start(&format!("run -q main.flow --deadline 20s --orchestrator {url}"), None);
        let output = tokio::time::timeout(WAIT_MAX, run.wait_with_output()).await.unwrap().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stdout).unwrap()
    }
}

#[tokio::test]
async fn a_host_whose_engines_fail_does_not_keep_a_run_from_a_sound_one() {
    let (site, _orchestrator, url) = fleet(r#"exec(["echo", "ok"]) on engine()"#).await;
    let _sound = site.host(places::binary().as_ref(), &url, "--name sound --cpus 1 --scratch a").await;
    let _broken = site.host(places::binary().as_ref(), &url, "--name broken --cpus 64 --scratch b -- false").await;
    assert_eq!(site.printed(&url).await, "ok\n");
}

#[tokio::test]
async fn a_large_step_gets_the_only_host_for_it_from_its_own_parent() {
    let step = r#"{ exec(["echo", sh('''echo -n ok''') | text()]).stdout on engine(cpus: 6) } on engine(cpus: 1)"#;
    let (site, _orchestrator, url) = fleet(step).await;
    let _large = site.host(places::binary().as_ref(), &url, "--name large --cpus 6 --scratch a").await;
    let _small = site.host(places::binary().as_ref(), &url, "--name small --cpus 2 --scratch b").await;
    assert_eq!(site.printed(&url).await, "ok\n");
}

#[tokio::test]
async fn commands_inherit_the_library_path_and_what_their_host_names() {
    let step = r#"sh('''echo $LD_LIBRARY_PATH $LICENCE_SERVER ${UNLISTED-unset}''') on engine()"#;
    let (site, _orchestrator, url) = fleet(step).await;
    let _host = site.host(places::binary().as_ref(), &url, "--pass-env OTHER,LICENCE_SERVER --scratch a").await;
    assert_eq!(site.printed(&url).await, "/driver here unset\n");
}

#[tokio::test]
async fn the_gpu_tag_sees_a_device() {
    let (site, _orchestrator, url) = fleet(r#"sh('''echo "$CUDA_VISIBLE_DEVICES"''') on engine(tags: ["gpu"])"#).await;
    let _host = site.host(places::binary().as_ref(), &url, "--tags gpu --gpu-devices 0,1 --scratch a").await;
    assert_eq!(site.printed(&url).await, "0\n");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_host_works_on_when_its_program_is_replaced() {
    let (site, _orchestrator, url) = fleet(r#"exec(["echo", "ok"]) on engine()"#).await;
    let folder = tempfile::tempdir_in(places::disk()).unwrap();
    let program = folder.path().canonicalize().unwrap().join("offshoot");
    std::fs::hard_link(places::binary(), &program).unwrap();
    let _host = site.host(&program, &url, "--scratch a").await;
    std::fs::remove_file(&program).unwrap();
    std::fs::write(&program, "another version").unwrap();
    assert_eq!(site.printed(&url).await, "ok\n");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_hosts_commands_do_not_find_its_token() {
    let (site, _orchestrator, url) = fleet("").await;
    let host = site.host(places::binary().as_ref(), &url, "--scratch a").await;
    let may_mount = std::process::Command::new("unshare").args(["--mount", "true"]).output().unwrap().status.success();
    let file = if may_mount { site.path("keys/token") } else { "/dev/null".into() };
    let step = format!(r#"exec(["cat", "{}", "/proc/{}/environ"], check: false)"#, file.display(), host.id().unwrap());
    std::fs::write(site.path("main.flow"), format!("treatment main() {{ {step} on engine() | stdout() }}")).unwrap();
    assert!(!site.printed(&url).await.contains("a token"));
}

/// A start takes a second, and there is credit to spare.
const WARM: &str = "--delay 1 --warm 20 --reap-after 3s";

impl Site {
    /// Runs until an engine of the stock serves a run. That one must then outlast a restart of the orchestrator.
    async fn use_warm_engine(&self, mut orchestrator: Child, url: &str, line: &str, path: Option<&Path>) -> Child {
        let script = r#"touch "$F/at-gate"; until [ -e "$F/open" ]; do sleep 0.05; done; echo ok"#;
        let step =
            format!(r#"sh('''{script}''', env: {{ F: "{}" }}, once: true) on engine()"#, self.0.path().display());
        std::fs::write(self.path("main.flow"), format!("treatment main() {{ {step} | stdout() }}")).unwrap();
        for _ in 0..20 {
            ["at-gate", "open"].into_iter().for_each(|name| _ = std::fs::remove_file(self.path(name)));
            let run = self.start(&format!("run -q main.flow --events events --orchestrator {url}"), None);
            eventually("the gate", async || self.path("at-gate").exists()).await;
            let was_warm = self.wait_for_engine().await < 1.0;
            if was_warm {
                orchestrator.kill().await.unwrap();
                orchestrator = self.orchestrator(&url["tls://".len()..], line, path).await.0;
            }
            tokio::time::sleep(Duration::from_secs(if was_warm { 5 } else { 2 })).await;
            std::fs::write(self.path("open"), "").unwrap();
            assert_eq!(tokio::time::timeout(WAIT_MAX, run.wait_with_output()).await.unwrap().unwrap().stdout, b"ok\n");
            if was_warm {
                return orchestrator;
            }
        }
        panic!("no run was given a warm engine");
    }

    /// In seconds. With [`WARM`], only an engine that was started earlier can take less than one.
    async fn wait_for_engine(&self) -> f64 {
        let time_of = |kind: &str| {
            let events = std::fs::read_to_string(self.path("events")).unwrap();
            serde_json::from_str::<serde_json::Value>(events.lines().find(|line| line.contains(kind))?).ok()?["time"]
                .as_f64()
        };
        eventually("an event", async || time_of("engine_started").is_some()).await;
        time_of("engine_started").unwrap() - time_of("engine_requested").unwrap()
    }
}

#[tokio::test]
async fn local_engines_are_kept_warm() {
    let (site, line) = (Site::new(), format!("{WARM} --backend local --scratch scratch"));
    let (orchestrator, url) = site.orchestrator(&any_address(), &line, None).await;
    let _successor = site.use_warm_engine(orchestrator, &url, &line, None).await;
    eventually("the engines to go", async || site.path("scratch").read_dir().unwrap().count() == 0).await;
}

#[tokio::test]
async fn engines_on_hosts_are_kept_warm() {
    let site = Site::new();
    let (orchestrator, url) = site.orchestrator(&any_address(), WARM, None).await;
    let _host = site.host(places::binary().as_ref(), &url, "--scratch scratch").await;
    let _successor = site.use_warm_engine(orchestrator, &url, WARM, None).await;
    eventually("the engines to go", async || site.path("scratch").read_dir().unwrap().count() == 0).await;
}

#[tokio::test]
async fn a_clouds_engines_are_kept_warm() {
    let site = Site::new();
    let cloud = format!(
        r#"#!/bin/sh
        mkdir -p machines
        case $1 in
            start) ticket=$(cat); echo "$ticket" | '{}' engine & echo $! > "machines/$2" ;;
            stop) pid=$(cat "machines/$2") && grep -qa engine "/proc/$pid/cmdline" && kill -9 "$pid"; rm -f "machines/$2" ;;
            list) ls machines ;;
        esac"#,
        places::binary()
    );
    std::fs::write(site.path("cloud.sh"), cloud).unwrap();
    std::fs::set_permissions(site.path("cloud.sh"), std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    let (line, scratch) = (format!("{WARM} --backend command --program ./cloud.sh --scratch"), site.path("scratch"));
    let (orchestrator, url) = site.orchestrator(&any_address(), &line, Some(&scratch)).await;
    let _successor = site.use_warm_engine(orchestrator, &url, &line, Some(&scratch)).await;
    eventually("the machines to go", async || site.path("machines").read_dir().unwrap().count() == 0).await;
}

#[tokio::test]
#[ignore = "needs etcd and kube-apiserver on the PATH"]
async fn pods_are_kept_warm() {
    let (site, cluster) = (Site::new(), cluster::Cluster::start().await);
    tokio::spawn(cluster.kubelet(vec![places::binary(), "engine".into()]));
    let line = format!("{WARM} --backend kubernetes --image any --kube-url {} --kube-account", cluster.admin.url);
    let (orchestrator, url) = site.orchestrator(&any_address(), &line, Some(&cluster.account())).await;
    let _successor = site.use_warm_engine(orchestrator, &url, &line, Some(&cluster.account())).await;
    eventually("the pods to go", async || cluster.admin.pods().await.is_empty()).await;
}

#[tokio::test]
async fn an_autoscaler_sees_what_is_lacking_and_a_host_can_finish_before_it_leaves() {
    let site = Site::new();
    let step = format!(
        r#"exec(["sh", "-c", "until [ -e '{}' ]; do sleep 0.05; done; echo {{n}}"])"#,
        site.path("open").display()
    );
    let program =
        format!("treatment main() {{ range(30) | each(n => {step} on engine(cpus: 1), width: 30) | stdout() }}");
    std::fs::write(site.path("main.flow"), program).unwrap();
    let monitor = std::net::TcpListener::bind(any_address()).unwrap().local_addr().unwrap();
    let (_orchestrator, url) =
        site.orchestrator(&any_address(), &format!("--monitor {monitor} --monitor-token-file token"), None).await;
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let ask = |path: &str| client.get(format!("http://{monitor}/{path}"));
    let read = async |path: &str| {
        ask(path).bearer_auth("a token that is long enough").send().await.unwrap().text().await.unwrap()
    };
    for (path, status) in [("health", 200), ("metrics", 401), ("hosts", 401), ("demand", 401)] {
        assert_eq!(ask(path).send().await.unwrap().status(), status);
    }

    let mut first = site.host(places::binary().as_ref(), &url, "--name first --cpus 2 --scratch a").await;
    let run = site.start(&format!("run -q main.flow --events events --orchestrator {url}"), None);
    eventually("the demand", async || read("metrics").await.contains("offshoot_orchestrator_unmet_engines 28\n")).await;
    let demand: serde_json::Value = serde_json::from_str(&read("demand").await).unwrap();
    assert_eq!([&demand[0]["engines"], &demand[0]["needs"]["cpus"]], [28, 1]);

    let events = || std::fs::read_to_string(site.path("events")).unwrap();
    eventually("its engines", async || events().matches("engine_started").count() == 2).await;
    let _second = site.host(places::binary().as_ref(), &url, "--name second --cpus 28 --scratch b").await;
    assert!(
        Command::new("sh")
            .args(["-c", &format!("kill -USR1 {}", first.id().unwrap())])
            .status()
            .await
            .unwrap()
            .success()
    );
    eventually("it to be leaving", async || read("hosts").await.contains(r#""name":"first","state":"leaving""#)).await;
    eventually("no demand", async || read("demand").await == "[]").await;
    assert!(first.try_wait().unwrap().is_none());
    std::fs::write(site.path("open"), "").unwrap();
    assert!(run.wait_with_output().await.unwrap().status.success() && first.wait().await.unwrap().success());
    assert!(!events().contains("subgraph_moved") && !events().contains("engine_lost"), "{}", events());
}

#[cfg(target_os = "linux")]
mod operating {
    use super::*;

    /// Marks its start with its host's folder, and waits for the gate.
    const GATED: &str = r#"
        treatment gated(folder: String) -> Stream<Byte> {
            let step = sh('''echo "$PWD" >> "$F/starts"; until [ -e "$F/open" ]; do sleep .05; done''', env: { F: folder }, OPTION)
            step.stdout
        }"#;

    async fn start_gated(site: &Site, url: &str, option: &str, body: &str) -> Child {
        let gated = GATED.replace("OPTION", option);
        let program = format!("{gated}\ntreatment main(folder: String) {{ {body} | stdout() }}");
        std::fs::write(site.path("main.flow"), program).unwrap();
        let folder = PathBuf::from(format!("folder={}", site.0.path().display()));
        let run =
            site.start(&format!("run -q main.flow --state st --deadline 30s --orchestrator {url}"), Some(&folder));
        eventually("a start", async || !starts(site).is_empty()).await;
        run
    }

    fn starts(site: &Site) -> Vec<String> {
        std::fs::read_to_string(site.path("starts")).unwrap_or_default().lines().map(String::from).collect()
    }

    async fn open_and_succeed(site: &Site, mut run: Child) {
        std::fs::write(site.path("open"), "").unwrap();
        assert!(tokio::time::timeout(WAIT_MAX, run.wait()).await.unwrap().unwrap().success());
    }

    #[tokio::test]
    async fn a_step_that_is_moved_by_hand_keeps_the_needs_around_it() {
        let (site, _orchestrator, url) = fleet("").await;
        let _tagged = site.host(places::binary().as_ref(), &url, "--name a --tags big --cpus 2 --scratch tagged").await;
        let _plain = site.host(places::binary().as_ref(), &url, "--name b --cpus 64 --scratch plain").await;
        let run = start_gated(&site, &url, "check: true", r#"gated(folder) on engine(tags: ["big"])"#).await;
        let moved = Command::new(places::binary()).args(["hand-off", "st", "step"]).current_dir(&site.0).status();
        assert!(moved.await.unwrap().success());
        eventually("the move", async || starts(&site).len() == 2).await;
        open_and_succeed(&site, run).await;
        assert!(starts(&site).iter().all(|place| place.contains("/tagged/")), "{:?}", starts(&site));
    }

    #[tokio::test]
    async fn an_engine_behind_a_script_is_drained_and_not_cut_off() {
        let (site, _orchestrator, url) = fleet("").await;
        let script = format!("'{}' engine\nexit $?\n", Path::new(&places::binary()).display());
        std::fs::write(site.path("wrap"), script).unwrap();
        let host = site.host(places::binary().as_ref(), &url, "--name a --scratch a -- sh wrap").await;
        let run = start_gated(&site, &url, "once: true", "gated(folder) on engine()").await;
        let _spare = site.host(places::binary().as_ref(), &url, "--name b --scratch b").await;
        offshoot_os::terminate_process(host.id().unwrap()).unwrap();
        let events = || std::fs::read_to_string(site.path("st/events.jsonl")).unwrap();
        eventually("a second request", async || events().matches("engine_requested").count() > 1).await;
        open_and_succeed(&site, run).await;
    }

    #[tokio::test]
    async fn a_host_with_notice_stops_its_commands_in_time_though_no_other_has_come() {
        let (site, _orchestrator, url) = fleet("").await;
        let mut host = site.host(places::binary().as_ref(), &url, "--scratch a --notice 8s").await;
        let run = start_gated(&site, &url, "check: true", "gated(folder) on engine()").await;
        offshoot_os::terminate_process(host.id().unwrap()).unwrap();
        tokio::time::timeout(WAIT_MAX, host.wait()).await.unwrap().unwrap();
        let _host = site.host(places::binary().as_ref(), &url, "--scratch a").await;
        open_and_succeed(&site, run).await;
        assert_eq!(starts(&site).len(), 2);
    }

    #[tokio::test]
    async fn the_only_host_can_leave_though_its_engine_waits_for_a_child() {
        let (site, _orchestrator, url) = fleet("").await;
        let mut host = site.host(places::binary().as_ref(), &url, "--scratch a").await;
        let body = "{ range(3) | each(n => gated(folder) on engine(), width: 1) } on engine()";
        let run = start_gated(&site, &url, "check: true", body).await;
        offshoot_os::terminate_process(host.id().unwrap()).unwrap();
        let events = || std::fs::read_to_string(site.path("st/events.jsonl")).unwrap();
        eventually("the drain", async || events().matches("engine_requested").count() > 2).await;
        std::fs::write(site.path("open"), "").unwrap();
        tokio::time::timeout(WAIT_MAX, host.wait()).await.unwrap().unwrap();
        let _host = site.host(places::binary().as_ref(), &url, "--scratch a").await;
        open_and_succeed(&site, run).await;
    }

    #[tokio::test]
    #[ignore = "needs root"]
    async fn a_token_file_that_is_replaced_stays_covered() {
        let (site, _orchestrator, url) = fleet("").await;
        let _host = site.host(places::binary().as_ref(), &url, "--scratch a").await;
        std::fs::copy(site.path("token"), site.path("keys/new")).unwrap();
        std::fs::rename(site.path("keys/new"), site.path("keys/token")).unwrap();
        let step = format!(r#"exec(["cat", "{}"], check: false)"#, site.path("keys/token").display());
        std::fs::write(site.path("main.flow"), format!("treatment main() {{ {step} on engine() | stdout() }}"))
            .unwrap();
        assert_eq!(site.printed(&url).await, "");
    }

    #[tokio::test]
    #[ignore = "needs root"]
    async fn a_token_folder_that_is_replaced_stays_covered() {
        let (site, _orchestrator, url) = fleet("").await;
        let _host = site.host(places::binary().as_ref(), &url, "--scratch a").await;
        let [token, keys, old] = ["token", "keys", "old"].map(|name| site.path(name).display().to_string());
        let run = async |steps: &str| {
            let program = format!("treatment main() {{ {{ {steps} }} on engine() | stdout() }}");
            std::fs::write(site.path("main.flow"), program).unwrap();
            site.printed(&url).await
        };
        let replace =
            format!("mv {keys} {old}-$$ && mkdir {keys}.new && cp {token} {keys}.new && mv {keys}.new {keys}");
        let replace = || assert!(std::process::Command::new("sh").args(["-c", &replace]).status().unwrap().success());
        replace();
        assert_eq!(run(&format!(r#"exec(["cat", "{keys}/token"], check: false)"#)).await, "");

        let wait = format!("touch {old}-began; until [ -e {old}-done ] && [ ! -e {keys}/token ]; do sleep 0.01; done");
        let running = format!(r#"exec(["sh", "-c", "{wait}; echo covered"])"#);
        let (printed, ()) = tokio::join!(run(&running), async {
            eventually("its start", async || site.path("old-began").exists()).await;
            replace();
            std::fs::write(site.path("old-done"), "").unwrap();
        });
        assert_eq!(printed, "covered\n");
    }
}
