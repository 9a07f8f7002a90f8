use crate::support::{Orchestrator, Stage, assert_refused, eventually, words};
use offshoot_fleet::Notice;
use offshoot_graph::Needs;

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

async fn start(stage: &Stage) -> Orchestrator {
    std::fs::write(stage.0.path().join("engine.sh"), &stage.engine_command()[2]).unwrap();
    // Another process writes it: a file that this one has had open can be busy while its other threads fork.
    let program = stage.0.path().join("cloud");
    let install = ["-c", r#"printf %s "$1" > "$2"; chmod +x "$2""#, "sh", CLOUD];
    assert!(std::process::Command::new("sh").args(install).arg(&program).status().unwrap().success());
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
    std::fs::remove_file(&left[0]).unwrap();
    assert!(run.expect_exit(2).await.contains("no longer exists"));

    run.start_eventually(3, Needs::default()).await;
    machines(&stage, 1).await;
    run.release(3);
    machines(&stage, 0).await;
}
