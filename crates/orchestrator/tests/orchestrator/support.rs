use offshoot_fleet::{EngineId, Notice, Order, Priority};
use offshoot_graph::Needs;
use offshoot_orchestrator::{Client, RunNames, Service, ServiceOptions, Ticket};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

const WAIT_MAX: Duration = Duration::from_secs(60);

pub async fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let start = std::time::Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(start.elapsed() < WAIT_MAX, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Where stand-in engines leave what they were given. They end soon after it is dropped.
pub struct Stage(pub tempfile::TempDir);

pub struct Started {
    pub ticket: Ticket,
    pub pid: u32,
    pub devices: String,
}

impl Stage {
    pub fn new() -> Self {
        Self(tempfile::Builder::new().prefix("a stagé").tempdir().unwrap())
    }

    pub fn scratch(&self) -> PathBuf {
        self.0.path().join("scratch")
    }

    pub fn engine_command(&self) -> Vec<String> {
        let script = r#"
            ticket=$(cat ${OFFSHOOT_TICKET_FILE:+"$OFFSHOOT_TICKET_FILE"})
            id=${ticket#*'"engine":'}; id=${id%%,*}
            printf '%s\n' "$ticket" $$ "${CUDA_VISIBLE_DEVICES-unset}" > "$1/$id.new"
            mv "$1/$id.new" "$1/$id"
            while [ -e "$1/$id" ]; do sleep 0.05; done"#;
        ["sh", "-c", script, "engine", self.0.path().to_str().unwrap()].map(String::from).into()
    }

    pub async fn started(&self, engine: EngineId) -> Started {
        let path = self.0.path().join(engine.to_string());
        let text = eventually("an engine to start", || std::fs::read_to_string(&path).ok()).await;
        let lines: Vec<_> = text.lines().collect();
        Started {
            ticket: Ticket::read(text.as_bytes()).unwrap(),
            pid: lines[1].parse().unwrap(),
            devices: lines[2].into(),
        }
    }

    /// Has the engine end by itself.
    pub fn finish(&self, engine: EngineId) {
        std::fs::remove_file(self.0.path().join(engine.to_string())).unwrap();
    }
}

impl Started {
    pub fn signal(&self, name: &str) -> bool {
        let kill = format!("kill -{name} {} 2>/dev/null", self.pid);
        std::process::Command::new("sh").args(["-c", &kill]).status().unwrap().success()
    }

    pub fn is_alive(&self) -> bool {
        self.signal("0")
    }
}

pub struct Run {
    pub client: Client,
    notices: mpsc::UnboundedReceiver<Notice>,
}

impl Run {
    pub fn connect(url: &str, token: &str) -> Self {
        Self::with_grace(url, token, Duration::from_secs(5))
    }

    pub fn with_grace(url: &str, token: &str, grace: Duration) -> Self {
        Self::named(url, token, grace, "test".into())
    }

    /// Its engines get badges.
    pub fn with_dormancy(url: &str) -> Self {
        Self::named(url, TOKEN, Duration::from_secs(5), RunNames { id: "run".into(), .."test".into() })
    }

    fn named(url: &str, token: &str, grace: Duration, names: RunNames) -> Self {
        let (sender, notices) = mpsc::unbounded_channel();
        let on_notice = Arc::new(move |notice| _ = sender.send(notice));
        let runtime = tokio::runtime::Handle::current();
        Self {
            client: Client::connect(&runtime, url, token, names, b"keys".into(), grace, on_notice).unwrap(),
            notices,
        }
    }

    /// Gives the first answer.
    pub async fn start(&mut self, engine: EngineId, needs: Needs) -> Notice {
        self.client.order(Order::Start { engine, needs, priority: Priority::Wanted });
        self.next().await
    }

    pub fn release(&self, engine: EngineId) {
        self.client.order(Order::Release { engine, unused: true, silent: false });
    }

    pub async fn next(&mut self) -> Notice {
        loop {
            match tokio::time::timeout(WAIT_MAX, self.notices.recv()).await.expect("no notice came").unwrap() {
                Notice::Contact { .. } => {}
                notice => return notice,
            }
        }
    }
}

#[track_caller]
pub fn assert_refused(notice: Notice, because: &str, for_good: bool) {
    let Notice::Refused { reason, permanent, .. } = &notice else { panic!("{notice:?}") };
    assert!(reason.contains(because) && *permanent == for_good, "{notice:?}");
}

pub const TOKEN: &str = "a token for the runs";
pub const HOST_TOKEN: &str = "a token for the hosts";

/// Tasks that can be ended abruptly, as if their process had been killed.
pub struct Process(Option<tokio::runtime::Runtime>);

impl Process {
    pub fn new() -> Self {
        Self(Some(tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()))
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        self.0.as_ref().unwrap().spawn(task)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let runtime = self.0.take();
        std::thread::spawn(move || drop(runtime)).join().unwrap();
    }
}

pub fn parse<T: clap::Args>(words: &[String]) -> T {
    let command = T::augment_args(clap::Command::new("test").no_binary_name(true));
    T::from_arg_matches(&command.try_get_matches_from(words).unwrap()).unwrap()
}

pub fn words(line: &str, more: &[&std::path::Path]) -> Vec<String> {
    line.split_whitespace().map(String::from).chain(more.iter().map(|path| path.to_str().unwrap().to_owned())).collect()
}

pub struct Orchestrator {
    pub url: String,
    options: ServiceOptions,
    running: Option<(Process, Service)>,
}

impl Orchestrator {
    pub async fn start(arguments: Vec<String>) -> Self {
        // A loopback address of its own keeps its port free while it is down.
        let ip = if cfg!(target_os = "linux") { [127, fastrand::u8(1..), fastrand::u8(..), 1] } else { [127, 0, 0, 1] };
        let options = ServiceOptions { listen: (ip, 0).into(), ..parse(&arguments) };
        let mut orchestrator = Self { url: String::new(), options, running: None };
        orchestrator.restart().await;
        orchestrator
    }

    pub fn kill(&mut self) {
        self.running = None;
    }

    pub async fn restart(&mut self) {
        self.kill();
        let process = Process::new();
        let began = std::time::Instant::now();
        // A process that another test is starting holds the old one's port and locks until it has started.
        let service = loop {
            match process.spawn(Service::start(self.options.clone(), TOKEN.into(), HOST_TOKEN.into())).await.unwrap() {
                Err(error) if error.to_string().starts_with("cannot listen") => {
                    assert!(began.elapsed() < WAIT_MAX, "{error}")
                }
                outcome => break outcome.unwrap(),
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        };
        self.options.listen = service.address();
        self.url = service.url();
        self.running = Some((process, service));
    }

    pub fn run(&self) -> Run {
        Run::connect(&self.url, TOKEN)
    }

    /// Starts an engine for a run that then dies without a word.
    pub async fn abandon_engine(&self, stage: &Stage, engine: EngineId) -> Started {
        let (root, url) = (Process::new(), self.url.clone());
        let start = async move {
            let mut run = Run::connect(&url, TOKEN);
            run.start_eventually(engine, Needs::default()).await;
            run
        };
        let run = root.spawn(start).await.unwrap();
        let started = stage.started(engine).await;
        drop(root);
        drop(run);
        started
    }
}

impl Run {
    /// Asks again after each refusal, and passes over notices about other engines, unless one has exited.
    pub async fn start_eventually(&mut self, engine: EngineId, needs: Needs) -> Notice {
        let began = std::time::Instant::now();
        loop {
            self.client.order(Order::Start { engine, needs: needs.clone(), priority: Priority::Wanted });
            match self.next_about(engine).await {
                Notice::Refused { reason, .. } => assert!(began.elapsed() < WAIT_MAX, "{reason}"),
                notice => return notice,
            }
            self.release(engine);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    pub async fn next_about(&mut self, id: EngineId) -> Notice {
        loop {
            let notice = self.next().await;
            let (Notice::Accepted { engine }
            | Notice::Queued { engine, .. }
            | Notice::Refused { engine, .. }
            | Notice::Exited { engine, .. }) = notice
            else {
                continue;
            };
            if engine == id {
                return notice;
            }
            assert!(!matches!(notice, Notice::Exited { .. }), "{notice:?}");
        }
    }

    pub async fn expect_exit(&mut self, engine: EngineId) -> String {
        loop {
            if let Notice::Exited { reason, .. } = self.next_about(engine).await {
                return reason;
            }
        }
    }
}

impl Started {
    /// Its supervisor removes its folder once it has ended.
    pub async fn cleared_away(&self) {
        eventually("an engine's folder to go", || (!self.ticket.scratch.exists()).then_some(())).await;
    }
}
