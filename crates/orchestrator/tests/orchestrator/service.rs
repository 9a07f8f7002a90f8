use crate::support::{HOST_TOKEN, Orchestrator, Run, Stage, TOKEN, assert_refused, parse, words};
use offshoot_fleet::Notice;
use offshoot_graph::Needs;
use offshoot_orchestrator::Service;
use offshoot_orchestrator::protocol::{Request, VERSION};

async fn start(stage: &Stage, more: &str) -> Orchestrator {
    let arguments = words(&format!("--backend local {more} --scratch"), &[&stage.scratch()]);
    Orchestrator::start([arguments, vec!["--".into()], stage.engine_command()].concat()).await
}

#[tokio::test]
async fn only_the_token_for_runs_admits_a_run() {
    let stage = Stage::new();
    let orchestrator = start(&stage, "--refuse 1").await;
    for url in [orchestrator.url.clone(), orchestrator.url.replace("tls:", "tcp:")] {
        assert_refused(Run::connect(&url, HOST_TOKEN).start(1, Needs::default()).await, "token", true);
        assert_refused(Run::connect(&url, TOKEN).start(1, Needs::default()).await, "--refuse", false);
    }
    let weak = Service::start(parse(&words("--listen 127.0.0.1:0", &[])), "secret".into(), HOST_TOKEN.into()).await;
    assert!(weak.err().unwrap().to_string().contains("at least 16"));
}

#[tokio::test]
async fn a_restart_ends_no_engine_and_forgets_none() {
    let stage = Stage::new();
    let mut orchestrator = start(&stage, "--capacity 2").await;
    let mut run = orchestrator.run();
    run.start(1, Needs::default()).await;
    run.start(2, Needs::default()).await;
    let (kept, released) = (stage.started(1).await, stage.started(2).await);

    orchestrator.kill();
    run.release(2);
    orchestrator.restart().await;
    released.cleared_away().await;
    if run.start_eventually(3, Needs::default()).await != (Notice::Accepted { engine: 3 }) {
        assert_eq!(run.next_about(3).await, Notice::Accepted { engine: 3 });
    }
    assert!(matches!(run.start_eventually(4, Needs::default()).await, Notice::Queued { .. }));
    assert!(kept.is_alive());
    stage.finish(1);
    run.expect_exit(1).await;
    assert_eq!(run.next_about(4).await, Notice::Accepted { engine: 4 });
    [3, 4].into_iter().for_each(|engine| run.release(engine));
    run.client.close().await;
    assert_eq!(stage.scratch().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn engines_whose_run_is_gone_are_reaped_even_after_a_restart() {
    let stage = Stage::new();
    let mut orchestrator = start(&stage, "--reap-after 1s").await;
    orchestrator.abandon_engine(&stage, 1).await.cleared_away().await;
    let orphan = orchestrator.abandon_engine(&stage, 2).await;
    orchestrator.restart().await;
    orphan.cleared_away().await;
}

#[tokio::test]
async fn starts_are_refused_while_there_is_no_orchestrator() {
    let stage = Stage::new();
    let mut orchestrator = start(&stage, "").await;
    orchestrator.kill();
    let mut run = orchestrator.run();
    assert_refused(run.start(1, Needs::default()).await, "cannot use the orchestrator", false);
    orchestrator.restart().await;
    assert_eq!(run.start_eventually(2, Needs::default()).await, Notice::Accepted { engine: 2 });
    run.release(2);
    run.client.close().await;
}

#[tokio::test]
async fn a_url_with_a_key_reaches_only_the_orchestrator_that_has_it() {
    let stage = Stage::new();
    let with_key = async |name| Orchestrator::start(words("--key-file", &[&stage.0.path().join(name)])).await;
    let (mut real, other, keyless) =
        (with_key("key").await, with_key("other").await, Orchestrator::start(Vec::new()).await);
    let url = real.url.clone();
    real.restart().await;
    assert_eq!(real.url, url);
    let answer = async |url: &str, token| Run::connect(url, token).start(1, Needs::default()).await;
    let address = |url: &str| url.rsplit(['@', '/']).next().unwrap().to_owned();
    let at = |impostor: &Orchestrator| url.replace(&address(&url), &address(&impostor.url));
    assert_refused(answer(&url, TOKEN).await, "no host has joined", false);
    assert_refused(answer(&format!("tls://{}", address(&url)), TOKEN).await, "no host has joined", false);
    assert_refused(answer(&url, HOST_TOKEN).await, "the token is not", true);
    assert_refused(answer(&at(&other), TOKEN).await, "the key in the URL is not", true);
    assert_refused(answer(&at(&keyless), TOKEN).await, "without --key-file", true);
    let mode = std::os::unix::fs::MetadataExt::mode(&stage.0.path().join("key").metadata().unwrap());
    assert_eq!(mode & 0o077, 0);
}

#[tokio::test]
async fn engines_are_not_reaped_while_their_run_is_denied_for_its_version() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let stage = Stage::new();
    let orchestrator = start(&stage, "--reap-after 3s").await;
    let greet = async |version: &str, engines: serde_json::Value, then: String| {
        let mut socket = tokio::net::TcpStream::connect(&orchestrator.url["tcp://".len()..]).await.unwrap();
        let hello = serde_json::json!({
            "type": "hello", "version": version, "token": crate::support::TOKEN, "session": "0123456789abcdef",
            "run": "old", "age_ms": 0, "grace_ms": 0, "bootstrap": "", "engines": engines,
        });
        socket.write_all(format!("{hello}\n{then}").as_bytes()).await.unwrap();
        socket
    };
    let request = Request::Start { engine: 1, needs: Needs::default(), priority: offshoot_fleet::Priority::Essential };
    let socket = greet(VERSION, serde_json::json!([]), format!("{}\n", serde_json::json!(request))).await;
    let engine = stage.started(1).await;
    drop(socket);
    // This one is reaped after the other would have been.
    let witness = async { orchestrator.abandon_engine(&stage, 2).await.cleared_away().await };
    let keep_calling = async {
        loop {
            let (held_engines, mut answer) =
                (serde_json::json!([{ "engine": 1, "needs": Needs::default() }]), String::new());
            greet("0.1.0", held_engines, String::new()).await.read_to_string(&mut answer).await.unwrap();
            assert!(answer.contains("denied"), "{answer}");
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        biased;
        () = keep_calling => {}
        () = witness => {}
    }

    assert!(engine.is_alive());
    engine.cleared_away().await;
}
