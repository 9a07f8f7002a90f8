//! Measures a real service with many runs at once, on Linux, and checks every output.
//!
//!     cargo run --release -p offshoot-service --example load -- target/release/offshoot 1500
//!
//! The runs are held at a quota, each with its root and a follower, while five more a second run to their end. Then
//! the service is killed, and its successor lets the held runs finish.

use futures::{StreamExt, stream};
use offshoot_service::model::{RunStatus, Submission};
use offshoot_service::{Client, Printing, RunFile, read_tokens};
use std::fs;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const PROGRAM: &str = r#"treatment main(tag: String, gate: String, word: String) {
    sh('''while [ -e "$GATE" ]; do sleep 0.2; done; printf %s "$WORD"''', env: { GATE: gate, WORD: word })
        on engine(tags: [tag]) | write(word)
}"#;
const SUBMITTERS: usize = 32;
const STEADY_RUNS: usize = 100;
const STEADY_GAP: Duration = Duration::from_millis(200);
const IDLE_TIME: Duration = Duration::from_secs(10);

struct Service(Child);

impl Service {
    fn start(binary: &str, folder: &Path, address: &str, held_engines: u32) -> (Self, String) {
        let mut command = Command::new(binary);
        command.args(["serve", "--concurrency=100000", "--listen", address, "--data"]).arg(folder.join("data"));
        let mut child = command.arg(format!("--quota=held={held_engines}")).stdout(Stdio::piped()).spawn().unwrap();
        let url = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        (Self(child), url)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(format!("/proc/{}/{name}", self.0.id())).unwrap()
    }

    /// Its own, without its children's. The kernel counts hundredths.
    fn cpu_seconds(&self) -> f64 {
        self.read("stat").split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
    }

    async fn report_at_rest(&self, when: &str) {
        let before = self.cpu_seconds();
        sleep(IDLE_TIME).await;
        let (status, share) = (self.read("status"), (self.cpu_seconds() - before) / IDLE_TIME.as_secs_f64());
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim();
        let files = fs::read_dir(format!("/proc/{}/fd", self.0.id())).unwrap().count();
        let (memory, threads) = (field("VmRSS:"), field("Threads:"));
        println!("{when}: {memory}, {threads} threads, {files} open files, {:.1}% of a core", share * 100.0);
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Gives the time until the run was accepted, and a task that gives the time until it had succeeded.
async fn submit(
    client: Arc<Client>,
    folder: &Path,
    tag: &str,
    number: usize,
) -> (Duration, impl Future<Output = Duration> + use<>) {
    let word = format!("{tag}-{number}");
    let parameters = [("tag", tag), ("gate", &format!("{}/{tag}", folder.display())), ("word", &word)];
    let submission = Submission {
        program: "load.flow".into(),
        files: [("load.flow".into(), PROGRAM.into())].into(),
        parameters: parameters.map(|(name, value)| (name.into(), value.into())).into(),
        directory: Some(folder.display().to_string()),
        ..Submission::default()
    };
    let (began, output) = (Instant::now(), folder.join(&word));
    let id = client.submit(&submission, None).await.unwrap().id;
    let follower = tokio::spawn(async move {
        client.follow(&id, &mut Printing::new(RunFile::Events, 0, std::io::sink())).await.unwrap();
        let run = client.run(&id).await.unwrap();
        assert_eq!((run.status, run.deaths), (RunStatus::Ended(offshoot_core::Status::Succeeded), 0), "{run:?}");
        assert_eq!(fs::read_to_string(output).unwrap(), word);
        began.elapsed()
    });
    (began.elapsed(), async { follower.await.unwrap() })
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    format!("median {:.1?}, slowest 1% {:.1?}", times[times.len() / 2], times[times.len() * 99 / 100])
}

async fn steady_stream(client: &Arc<Client>, folder: &Path, tag: &str) {
    let one = async |number: usize| {
        sleep(STEADY_GAP * number as u32).await;
        let (accepted, finished) = submit(client.clone(), folder, tag, number).await;
        (accepted, finished.await)
    };
    let (accepted, finished) = futures::future::join_all((0..STEADY_RUNS).map(one)).await.into_iter().unzip();
    println!("5 a second, {tag}: accepted in {}; finished in {}", spread(accepted), spread(finished));
}

async fn hold(client: &Arc<Client>, folder: &Path, numbers: Range<usize>) -> Vec<impl Future + use<>> {
    fs::write(folder.join("held"), "").unwrap();
    let began = Instant::now();
    let submissions = stream::iter(numbers).map(|number| submit(client.clone(), folder, "held", number));
    let (accepted, held): (Vec<_>, Vec<_>) = submissions.buffer_unordered(SUBMITTERS).unzip().await;
    println!("{} runs accepted in {:.1?}: {}", held.len(), began.elapsed(), spread(accepted));
    held
}

async fn release(service: &Service, folder: &Path, held: Vec<impl Future>) {
    fs::remove_file(folder.join("held")).unwrap();
    let began = Instant::now();
    futures::future::join_all(held).await;
    println!("all succeeded {:.1?} after their release", began.elapsed());
    // Idle connections close meanwhile.
    sleep(2 * IDLE_TIME).await;
    service.report_at_rest("afterwards").await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let [_, binary, runs] = std::env::args().collect::<Vec<_>>().try_into().expect("give the binary and a number");
    let (runs, folder) = (runs.parse().unwrap(), tempfile::tempdir_in(offshoot_os::disk_temp_dir()).unwrap());
    let folder = folder.path();
    offshoot_os::raise_open_file_limit().unwrap();
    let (service, url) = Service::start(&binary, folder, "127.0.0.1:17410", 1);
    let token = read_tokens(&folder.join("data/token")).unwrap().swap_remove(0);
    let client = Arc::new(Client::new(url.parse().unwrap(), token, None).unwrap());
    service.report_at_rest("empty").await;
    steady_stream(&client, folder, "alone").await;

    let held = hold(&client, folder, 0..runs).await;
    steady_stream(&client, folder, "while-they-start").await;
    steady_stream(&client, folder, "beside-them").await;
    service.report_at_rest("with all running").await;

    drop(service);
    let began = Instant::now();
    let (service, _) = Service::start(&binary, folder, url.trim_start_matches("http://"), 32);
    println!("restarted in {:.1?}", began.elapsed());
    sleep(IDLE_TIME).await;
    service.report_at_rest("with all found again").await;
    release(&service, folder, held).await;
    // Memory that the allocator keeps serves again, while a leak would grow.
    for wave in 1..=2 {
        let held = hold(&client, folder, wave * runs..(wave + 1) * runs).await;
        service.report_at_rest("with another wave running").await;
        release(&service, folder, held).await;
    }
    let engines = fs::read_dir(folder.join("data/engines")).unwrap().count();
    let children = fs::read_dir(format!("/proc/{}/task", service.0.id())).unwrap();
    let children: String =
        children.flat_map(|task| fs::read_to_string(task.ok()?.path().join("children")).ok()).collect();
    println!("left over: {engines} engine folders, {} child processes", children.split_whitespace().count());
}
