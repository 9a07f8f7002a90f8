//! What a host's engines take counts, whichever agent started them.

use crate::support::{HOST_TOKEN, Orchestrator, Stage, assert_refused, parse, words};
use offshoot_fleet::Notice;
use offshoot_graph::Needs;
use offshoot_orchestrator::{Departure, run_host};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

fn agent(orchestrator: &Orchestrator, stage: &Stage, line: &str) -> UnboundedSender<Departure> {
    let arguments = words(&format!("{} {line} --scratch", orchestrator.url), &[&stage.scratch()]);
    let options = parse(&[arguments, vec!["--".into()], stage.engine_command()].concat());
    let (leave, left) = unbounded_channel();
    tokio::spawn(run_host(options, HOST_TOKEN.into(), left));
    leave
}

#[tokio::test]
async fn a_new_agent_gives_out_only_what_a_finishing_one_leaves() {
    let (stage, orchestrator) = (Stage::new(), Orchestrator::start(words("--autoscaled --warm 0", &[])).await);
    let cores = |cpus| Needs { cpus: Some(cpus), ..Needs::default() };
    let old = agent(&orchestrator, &stage, "--cpus 3");
    let mut run = orchestrator.run();
    run.start_eventually(1, cores(2)).await;
    stage.started(1).await;
    old.send(Departure::Finish).unwrap();
    assert_refused(run.next_about(1).await, "is leaving", false);

    let _new = agent(&orchestrator, &stage, "--cpus 3");
    assert_eq!(run.start_eventually(2, cores(1)).await, Notice::Accepted { engine: 2 });
    assert!(matches!(run.start_eventually(3, cores(1)).await, Notice::Queued { .. }));
    stage.finish(1);
    stage.started(3).await;
}
