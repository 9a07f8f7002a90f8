use crate::support::{HOST_TOKEN, Orchestrator, Stage, TOKEN, assert_refused, eventually, parse, words};
use offshoot_fleet::Notice;
use offshoot_graph::Needs;
use offshoot_orchestrator::Service;

/// A cloud whose machines are files, each holding its engine's pid.
const CLOUD: &str = r#"#!/bin/sh -e
cd "$(dirname "$0")"; mkdir -p machines
case $1 in
start)
    if [ "$OFFSHOOT_GPUS" ]; then echo "no GPUs in this region" >&2; exit 1; fi
    printf %s "$OFFSHOOT_TAGS/$OFFSHOOT_CPUS" > asked
    cat > "$2.ticket"
    sh engine.sh "$PWD" < "$2.ticket" &
    echo $! > "machines/$2" ;;
stop) if [ -e "machines/$2" ]; then kill -9 "$(cat "machines/$2")" || true; rm "machines/$2"; fi ;;
list) for machine in machines/*; do printf '"%s",running\r\n' "$machine"; done ;;
esac
"#;

fn install(stage: &Stage, script: &str) -> std::path::PathBuf {
    // Another process writes it: a file that this one has had open can be busy while its other threads fork.
    let program = stage.0.path().join("cloud");
    let install = ["-c", r#"printf %s "$1" > "$2"; chmod +x "$2""#, "sh", script];
    assert!(std::process::Command::new("sh").args(install).arg(&program).status().unwrap().success());
    program
}

async fn start(stage: &Stage) -> Orchestrator {
    std::fs::write(stage.0.path().join("engine.sh"), &stage.engine_command()[2]).unwrap();
    let program = install(stage, CLOUD);
    Orchestrator::start(words("--backend command --reap-after 5s --list-every 100ms --program", &[&program])).await
}

async fn machines(stage: &Stage, count: usize) -> Vec<std::path::PathBuf> {
    let list = || stage.0.path().join("machines").read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    eventually("the number of machines", || Some(list()).filter(|machines: &Vec<_>| machines.len() == count)).await
}

#[tokio::test]
async fn the_users_program_starts_stops_and_lists_engines() {
    let stage = Stage::new();
    let mut orchestrator = start(&stage).await;
    let mut run = orchestrator.run();
    run.start(1, Needs { gpus: Some(1), ..Needs::default() }).await;
    assert_refused(run.next().await, "no GPUs in this region", false);
    run.release(1);

    let needs = Needs { tags: vec!["$(a b)".into(), "c".into()], cpus: Some(2), ..Needs::default() };
    assert_eq!(run.start(2, needs).await, Notice::Accepted { engine: 2 });
    let kept = stage.started(2).await;
    assert_eq!(kept.ticket.bootstrap, b"keys");
    assert_eq!(std::fs::read_to_string(stage.0.path().join("asked")).unwrap(), "$(a b),c/2");

    orchestrator.abandon_engine(&stage, 9).await;
    machines(&stage, 2).await;
    orchestrator.restart().await;
    let left = machines(&stage, 1).await;
    assert!(kept.is_alive());
    let unlisted = stage.0.path().join("unlisted");
    std::fs::rename(&left[0], &unlisted).unwrap();
    let notice = loop {
        match run.next_about(2).await {
            Notice::Accepted { .. } => {}
            Notice::Refused { reason, .. } if !reason.contains("no longer exists") => {}
            notice => break notice,
        }
    };
    assert_refused(notice, "no longer exists", false);
    std::fs::rename(&unlisted, &left[0]).unwrap();
    run.release(2);
    machines(&stage, 0).await;

    run.start_eventually(3, Needs::default()).await;
    machines(&stage, 1).await;
    run.release(3);
    machines(&stage, 0).await;
}

#[tokio::test]
async fn a_program_saved_with_crlf_is_named_as_such() {
    let stage = Stage::new();
    let program = install(&stage, &CLOUD.replace(" -e\n", "\r\n"));
    let options = parse(&words("--listen 127.0.0.1:0 --backend command --program", &[&program]));
    let error = Service::start(options, TOKEN.into(), HOST_TOKEN.into()).await.err().unwrap();
    assert!(error.to_string().contains("CRLF"), "{error}");
}
