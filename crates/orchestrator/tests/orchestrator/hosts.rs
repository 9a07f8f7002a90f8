use crate::support::{HOST_TOKEN, Orchestrator, Process, Run, Stage, TOKEN, assert_refused, parse, words};
use offshoot_fleet::Notice;
use offshoot_graph::Needs;
use offshoot_orchestrator::{Departure, HostOptions, run_host};
use tokio::sync::mpsc::unbounded_channel;

fn options(orchestrator: &Orchestrator, stage: &Stage, line: &str) -> HostOptions {
    let arguments = words(&format!("{} {line} --scratch", orchestrator.url), &[&stage.scratch()]);
    parse(&[arguments, vec!["--".into()], stage.engine_command()].concat())
}

fn join(orchestrator: &Orchestrator, stage: &Stage, line: &str) -> Process {
    let host = Process::new();
    host.spawn(run_host(options(orchestrator, stage, line), HOST_TOKEN.into(), unbounded_channel().1));
    host
}

fn gpus(count: u64) -> Needs {
    Needs { gpus: Some(count), ..Needs::default() }
}

#[tokio::test]
async fn engines_go_to_hosts_that_fit_and_have_their_gpus_to_themselves() {
    let (stage, orchestrator) = (Stage::new(), Orchestrator::start(words("--autoscaled", &[])).await);
    let mut run = orchestrator.run();
    assert_refused(run.start(9, Needs::default()).await, "no host has joined", false);
    let _plain = join(&orchestrator, &stage, "--name plain --os other --arch AArch64 --disk 1GiB --dial-out");
    let _gpu = join(&orchestrator, &stage, "--name gpu --tags a,b --gpu-devices 0,1,2");

    let other = Needs { os: Some("other".into()), arch: Some("arm64".into()), disk: Some(1 << 30), ..Needs::default() };
    for (engine, needs) in
        [(1, gpus(2)), (2, gpus(1)), (3, Needs { tags: vec!["b".into()], ..gpus(0) }), (4, other.clone())]
    {
        assert_eq!(run.start_eventually(engine, needs).await, Notice::Accepted { engine });
    }
    let engines = [stage.started(1).await, stage.started(2).await, stage.started(3).await];
    assert_eq!(engines.each_ref().map(|engine| engine.devices.as_str()), ["0,1", "2", ""]);
    assert!(engines[0].ticket.listen.is_some() && stage.started(4).await.ticket.listen.is_none());

    assert!(matches!(run.start(5, other).await, Notice::Queued { .. }));
    assert!(matches!(run.start(6, gpus(1)).await, Notice::Queued { among, .. } if among == gpus(1)));
    assert_refused(run.start(7, gpus(4)).await, "no host has what it needs", false);
    let foreign = Needs { arch: Some("s390x".into()), ..Needs::default() };
    assert_refused(run.start(8, foreign).await, "no host has what it needs", false);
    stage.finish(2);
    run.expect_exit(2).await;
    assert_eq!(stage.started(6).await.devices, "2");
}

fn part_of_a_gpu(thousandths: u64) -> Needs {
    Needs { gpu_thousandths: Some(thousandths), ..gpus(1) }
}

#[tokio::test]
async fn a_restarted_orchestrator_learns_which_engines_share_a_gpu() {
    let (stage, mut orchestrator) = (Stage::new(), Orchestrator::start(Vec::new()).await);
    let _host = join(&orchestrator, &stage, "--gpu-devices 0,1");
    let mut run = orchestrator.run();
    for (engine, device) in [(1, "0"), (2, "0"), (3, "1")] {
        run.start_eventually(engine, part_of_a_gpu(500)).await;
        assert_eq!(stage.started(engine).await.devices, device);
    }
    stage.finish(2);
    run.expect_exit(2).await;

    orchestrator.restart().await;
    assert!(matches!(run.start_eventually(4, gpus(1)).await, Notice::Queued { .. }));
    stage.finish(3);
    assert_eq!(stage.started(4).await.devices, "1");
}

#[tokio::test]
async fn a_host_needs_the_token_for_hosts() {
    let (stage, orchestrator) = (Stage::new(), Orchestrator::start(Vec::new()).await);
    let error = run_host(options(&orchestrator, &stage, ""), TOKEN.into(), unbounded_channel().1).await.unwrap_err();
    assert!(error.to_string().contains("token"), "{error}");
}

#[tokio::test]
async fn engines_and_their_gpus_outlast_the_orchestrator_and_the_agent() {
    let (stage, mut orchestrator) = (Stage::new(), Orchestrator::start(words("--reap-after 5s", &[])).await);
    let host = join(&orchestrator, &stage, "--gpu-devices 0,1");
    let mut run = orchestrator.run();
    run.start_eventually(1, gpus(1)).await;
    let kept = stage.started(1).await;
    let orphan = orchestrator.abandon_engine(&stage, 9).await;

    drop(host);
    orchestrator.restart().await;
    let _host = join(&orchestrator, &stage, "--gpu-devices 0,1");
    run.start_eventually(2, gpus(1)).await;
    assert_eq!(stage.started(2).await.devices, "1");
    assert!(matches!(run.start_eventually(3, gpus(1)).await, Notice::Queued { .. }));
    orphan.cleared_away().await;
    assert!(kept.ticket.scratch.exists());
    run.release(1);
    assert_eq!(stage.started(3).await.devices, "0");
}

#[tokio::test]
async fn a_dormant_engine_gives_way_though_its_run_ended_while_its_host_was_away() {
    let (stage, orchestrator) = (Stage::new(), Orchestrator::start(words("--reap-after 1h", &[])).await);
    let host = join(&orchestrator, &stage, "--engines 1");
    let mut ended = Run::with_dormancy(&orchestrator.url);
    ended.start_eventually(1, Needs::default()).await;
    let dormant = stage.started(1).await;
    let badge = dormant.ticket.badge.clone().unwrap();
    tokio::spawn(async move { badge.wait(1, false).await });
    // Nothing tells when it has reported. If it does so late, the test only shows less.
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;

    drop(host);
    ended.next_about(1).await;
    ended.client.close().await;
    let _host = join(&orchestrator, &stage, "--engines 1");
    let mut next = orchestrator.run();
    next.start_eventually(2, Needs::default()).await;
    stage.started(2).await;
    dormant.cleared_away().await;
}

#[tokio::test]
async fn a_host_that_leaves_tells_its_engines_to_drain() {
    let (stage, orchestrator) = (Stage::new(), Orchestrator::start(Vec::new()).await);
    let (leave, left) = unbounded_channel();
    let host = tokio::spawn(run_host(options(&orchestrator, &stage, ""), HOST_TOKEN.into(), left));
    let mut run = orchestrator.run();
    run.start_eventually(1, Needs::default()).await;
    stage.started(1).await;
    leave.send(Departure::Drain).unwrap();
    assert!(run.expect_exit(1).await.contains("SIGTERM"));
    host.await.unwrap().unwrap();
    assert_refused(run.start(2, Needs::default()).await, "no host", false);
}

#[test]
fn lists_may_have_spaces_after_their_commas() {
    let options: HostOptions = parse(&["URL", "--tags", "a, b", "--gpu-devices", "0, 1"].map(String::from));
    assert_eq!([options.tags, options.gpu_devices], [["a", "b"], ["0", "1"]]);
}

#[tokio::test]
async fn a_need_that_no_host_has_ever_met_is_refused_for_good() {
    let (stage, orchestrator) = (Stage::new(), Orchestrator::start(Vec::new()).await);
    let (_plain, gone) =
        (join(&orchestrator, &stage, "--name a"), join(&orchestrator, &stage, "--name b --gpu-devices 0"));
    let mut run = orchestrator.run();
    run.start_eventually(1, gpus(1)).await;
    stage.started(1).await;
    drop(gone);
    assert_refused(run.next_about(1).await, "went away", false);
    let is_final = |notice| matches!(notice, Notice::Refused { permanent: true, .. });
    for engine in 2.. {
        assert!(engine < 600, "it was never refused for good");
        if is_final(run.start(engine, gpus(2)).await) {
            break;
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    assert_refused(run.start(1000, gpus(1)).await, "no host has what it needs", false);
}

#[tokio::test]
async fn a_gpu_that_another_agents_engine_holds_is_not_given_out() {
    let (stage, orchestrator) = (Stage::new(), Orchestrator::start(words("--autoscaled", &[])).await);
    let on = |tag: &str, count| Needs { tags: vec![tag.into()], ..gpus(count) };
    let _old = join(&orchestrator, &stage, "--name old --tags old --gpu-devices 0");
    let _new = join(&orchestrator, &stage, "--name new --tags new --gpu-devices 0,1");
    let mut run = orchestrator.run();
    for (engine, needs, devices) in [(1, on("new", 0), ""), (2, on("old", 1), "0"), (3, on("new", 1), "1")] {
        run.start_eventually(engine, needs).await;
        assert_eq!(stage.started(engine).await.devices, devices);
    }
}
