use crate::support::{Run, Stage, assert_refused};
use offshoot_fleet::{Notice, Order};
use offshoot_graph::Needs;
use offshoot_orchestrator::protocol::Request;
use offshoot_orchestrator::{Client, Local, LocalOptions};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Handle;

fn start(stage: &Stage, options: LocalOptions) -> (Local, Run) {
    let engine_command =
        if options.engine_command.is_empty() { stage.engine_command() } else { options.engine_command };
    let options = LocalOptions { scratch: Some(stage.scratch()), engine_command, ..options };
    let local = Local::start(&Handle::current(), options).unwrap();
    let run = Run::connect(local.url(), local.token());
    (local, run)
}

#[tokio::test]
async fn an_engine_gets_its_ticket_and_a_folder_and_its_exit_is_told() {
    let stage = Stage::new();
    let (_local, mut run) = start(&stage, LocalOptions::default());
    assert_eq!(run.start(1, Needs { gpus: Some(64), ..Needs::default() }).await, Notice::Accepted { engine: 1 });
    let engine = stage.started(1).await;
    assert_eq!(engine.ticket.bootstrap, b"keys");
    assert!(engine.ticket.scratch.is_dir() && engine.ticket.listen.unwrap().is_loopback());
    assert_eq!(engine.devices, std::env::var("CUDA_VISIBLE_DEVICES").unwrap_or("unset".into()));
    engine.signal("KILL");
    assert!(matches!(run.next().await, Notice::Exited { engine: 1, reason, .. } if reason.contains("SIGKILL")));
    run.client.close().await;
    assert!(!engine.ticket.scratch.exists());
}

#[tokio::test]
async fn closing_ends_a_frozen_engine_and_one_that_is_still_delayed() {
    let stage = Stage::new();
    let (_local, mut run) = start(&stage, LocalOptions::default());
    let (_slow, mut slow_run) = start(&stage, LocalOptions { delay: 3600.0..3600.0, ..LocalOptions::default() });
    run.start(1, Needs::default()).await;
    assert_eq!(slow_run.start(2, Needs::default()).await, Notice::Accepted { engine: 2 });
    let engine = stage.started(1).await;
    engine.signal("STOP");
    tokio::join!(run.client.close(), slow_run.client.close());
    assert!(!engine.is_alive() && !stage.0.path().join("2").exists());
    assert_eq!(stage.scratch().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_released_engine_has_its_runs_whole_grace() {
    let stage = Stage::new();
    let (local, _) = start(&stage, LocalOptions::default());
    let mut run = Run::with_grace(local.url(), local.token(), Duration::from_secs(3600));
    run.start(1, Needs::default()).await;
    let engine = stage.started(1).await;
    run.client.order(Order::Release { engine: 1, unused: false, silent: false });
    // Longer than the default.
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert!(engine.is_alive());
    stage.finish(1);
    run.client.close().await;
    assert!(!engine.is_alive());
}

#[tokio::test]
async fn leaving_doesnt_wait_for_a_silent_orchestrator() {
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let run = Run::with_grace(&format!("tcp://{}", silent.local_addr().unwrap()), "", Duration::from_secs(3600));
    run.release(1);
    let (mut socket, _) = silent.accept().await.unwrap();
    socket.write_all(b"{\"type\": \"welcome\"}\n").await.unwrap();
    tokio::time::timeout(Duration::from_secs(60), run.client.leave()).await.expect("it waited out the grace");
}

#[tokio::test]
async fn a_place_is_given_on_once_its_engine_is_gone() {
    let stage = Stage::new();
    let (_local, mut run) = start(&stage, LocalOptions { capacity: Some(1), ..LocalOptions::default() });
    run.start(1, Needs::default()).await;
    let first = stage.started(1).await;
    assert!(matches!(run.start(2, Needs::default()).await, Notice::Queued { engine: 2, .. }));
    run.client.order(Order::Release { engine: 1, unused: false, silent: false });
    stage.finish(1);
    assert_eq!(run.next().await, Notice::Accepted { engine: 2 });
    assert!(!first.is_alive());
    run.release(2);
    run.client.close().await;
}

#[tokio::test]
async fn refusals_say_why() {
    let stage = Stage::new();
    let gpu = Needs { tags: vec!["gpu".into()], ..Needs::default() };
    let quotas = vec!["gpu=0".parse().unwrap()];
    let (local, mut run) = start(&stage, LocalOptions { refuse: 1.0, quotas, ..LocalOptions::default() });
    assert_refused(run.start(1, Needs::default()).await, "--refuse", false);
    assert_refused(run.start(2, gpu).await, "quota", true);
    assert_refused(Run::connect(local.url(), "wrong").start(1, Needs::default()).await, "token", true);

    let engine_command = vec!["/no/such/engine".into()];
    let (_local, mut run) = start(&stage, LocalOptions { engine_command, ..LocalOptions::default() });
    run.start(1, Needs::default()).await;
    assert_refused(run.next().await, "/no/such/engine", false);
}

#[tokio::test]
async fn another_version_is_denied_by_name() {
    let (local, _run) = start(&Stage::new(), LocalOptions::default());
    let mut socket = tokio::net::TcpStream::connect(&local.url()["tcp://".len()..]).await.unwrap();
    let hello = serde_json::json!({"type": "hello", "version": "9.9.9", "token": local.token()});
    socket.write_all(format!("{hello}\n").as_bytes()).await.unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    assert!(answer.contains("denied") && answer.contains("9.9.9"), "{answer}");
}

#[tokio::test]
async fn another_version_is_only_put_off_if_its_run_is_older_than_the_orchestrator() {
    let (local, _run) = start(&Stage::new(), LocalOptions::default());
    let start = Request::Start { engine: 1, needs: Needs::default(), priority: offshoot_fleet::Priority::Essential };
    for (age_ms, expected) in [(0, r#"{"type":"denied""#), (u32::MAX, r#""permanent":false"#)] {
        let mut socket = tokio::net::TcpStream::connect(&local.url()["tcp://".len()..]).await.unwrap();
        let hello = serde_json::json!({
            "type": "hello", "version": "0.1.0", "token": local.token(), "session": "0123456789abcdef", "run": "old",
            "age_ms": age_ms, "grace_ms": 0, "bootstrap": "", "engines": [],
        });
        let lines = format!("{hello}\n{}\n{}\n", serde_json::json!(start), serde_json::json!(Request::Close));
        socket.write_all(lines.as_bytes()).await.unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).await.unwrap();
        assert!(answer.contains(expected) && answer.contains("0.1.0") && !answer.contains("accepted"), "{answer}");
    }
}

#[tokio::test]
async fn a_wrong_url_is_refused_before_anything_is_sent() {
    for (url, why) in
        [("tcp://example.invalid:1", "unencrypted"), ("localhost:1", "look like"), ("tls://a", "look like")]
    {
        let outcome = Client::connect(
            &Handle::current(),
            url,
            "",
            "".into(),
            vec![],
            Duration::ZERO,
            std::sync::Arc::new(|_| ()),
        );
        assert!(outcome.err().unwrap().to_string().contains(why), "{url}");
    }
}
