use offshoot_fleet::{EngineId, Notice, Order, Priority};
use offshoot_graph::Needs;
use offshoot_orchestrator::{Client, Ticket};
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
        let (sender, notices) = mpsc::unbounded_channel();
        let on_notice = Arc::new(move |notice| _ = sender.send(notice));
        let runtime = tokio::runtime::Handle::current();
        Self {
            client: Client::connect(&runtime, url, token, "test".into(), b"keys".into(), on_notice).unwrap(),
            notices,
        }
    }

    /// Gives the first answer.
    pub async fn start(&mut self, engine: EngineId, needs: Needs) -> Notice {
        self.client.order(Order::Start { engine, needs, priority: Priority::Wanted });
        self.next().await
    }

    pub fn release(&self, engine: EngineId) {
        self.client.order(Order::Release { engine, unused: true });
    }

    pub async fn next(&mut self) -> Notice {
        tokio::time::timeout(WAIT_MAX, self.notices.recv()).await.expect("no notice came").unwrap()
    }
}

#[track_caller]
pub fn assert_refused(notice: Notice, because: &str, for_good: bool) {
    let Notice::Refused { reason, permanent, .. } = &notice else { panic!("{notice:?}") };
    assert!(reason.contains(because) && *permanent == for_good, "{notice:?}");
}
