//! Whatever waited for an attempt at a command is taken back with it, although it was given the same value.

use crate::story;

/// `deploy` prints too much for a checkpoint, and its reader stays, so a root's death makes it run again.
fn is_taken_back(waiting: &str) {
    story(&format!(
        r#"
        let deploy = exec(["deploy", "prelude=400", "differs_from=0"])
        {waiting}
        concat(deploy.stdout | exec(["pack"]), smoke) | write("released")
        "#
    ))
    .tell(|run| {
        run.keep_running("pack");
        run.until(|run| run.successes("smoke") == 1);
        run.wait_ms(400);
        run.kill(run.root());
        run.finish();
        assert_eq!((run.starts("deploy"), run.starts("smoke")), (2, 2));
    });
}

const SMOKE: &str = r#"["smoke", "prelude=4", "follows=deploy"]"#;

#[test]
fn a_command_is_taken_back_with_the_one_that_it_is_after() {
    is_taken_back(&format!("let smoke = (exec({SMOKE}, after: [deploy]) on engine()).stdout"));
}

#[test]
fn so_is_a_branch_that_its_status_chose() {
    is_taken_back(&format!(r#"let smoke = if deploy.status == 0 {{ exec({SMOKE}).stdout }} else {{ "" | bytes() }}"#));
}

#[test]
fn so_is_what_waits_for_it_by_way_of_other_steps() {
    let ways = [
        "deploy.stdout | filter(byte => false) | count()",
        "{ deploy.status + 1 } on engine()",
        "range(2) | each(n => n + deploy.status) | count()",
        "(try { deploy.stdout | sha256() }).ok",
    ];
    for way in ways {
        is_taken_back(&format!("let way = {way}\nlet smoke = (exec({SMOKE}, after: [way]) on engine()).stdout"));
    }
}

#[test]
fn so_is_an_item_whose_dependency_gave_the_same_files_again() {
    story(
        r#"
        let built = items(["deploy", "smoke"]) | each((name, earlier) => {
            let follows = if name == "smoke" { "follows=deploy" } else { "" }
            let prelude = if name == "smoke" { 4 } else { 400 }
            let step = exec([name, "prelude={prelude}", "differs_from=0", follows], keep: ["kept*"])
            (files: step.files | filter(file => false), log: step.stdout)
        }, label: name => name, after: name => if name == "smoke" { ["deploy"] } else { [] })
        built.log | exec(["pack"]) | write("released")
        "#,
    )
    .tell(|run| {
        run.keep_running("pack");
        run.until(|run| run.successes("smoke") == 1);
        run.wait_ms(400);
        run.kill(run.root());
        run.finish();
        assert_eq!((run.starts("deploy"), run.starts("smoke")), (2, 2));
    });
}

#[test]
fn the_ok_of_a_try_waits_until_the_outputs_inside_have_appeared() {
    story(
        r#"
        let saved = try { exec(["build", "prelude=40", "differs_from=0"]) | write("release") }
        if saved.ok { exec(["announce", "needs=release"]) }
        "#,
    )
    .tell(|run| {
        run.finish();
        assert_eq!(run.starts("announce"), 1);
    });
}

#[test]
fn a_live_command_that_is_lost_is_the_one_that_is_named() {
    story(
        r#"
        let healthy = exec(["healthy", "prelude=40", "once=1"], live: true) on engine()
        let victim = exec(["victim", "prelude=40", "once=1"], live: true) on engine()
        healthy | append("one")
        victim | append("other")
        "#,
    )
    .tell(|run| {
        ["healthy", "victim"].into_iter().for_each(|name| run.keep_running(name));
        run.until(|run| run.acknowledged("one") == 40 && run.acknowledged("other") == 40);
        run.lose("victim");
        run.until(|run| !run.outcomes().is_empty());
        assert_eq!(run.outcomes()[0].subgraph.as_deref(), Some("victim/exec"));
    });
}

/// Each attempt at `deploy` begins with the same bytes, and the first is lost once `smoke` has passed.
fn is_taken_back_early(deployed: &str, waiting: &str) {
    let deploy = r#"(exec(["deploy", "prelude=400", "differs_from=300"]) on engine()).stdout"#;
    let deployed = deployed.replace("DEPLOY", deploy);
    let smoke = waiting.replace("SMOKE", SMOKE);
    let program =
        format!("let deployed = {deployed}\nlet smoke = {smoke}\nconcat(deployed, smoke) | write(\"released\")");
    story(&program).tell(|run| {
        ["deploy", "ahead"].into_iter().for_each(|name| run.keep_running(name));
        run.until(|run| run.successes("smoke") == 1);
        run.wait_ms(400);
        run.lose("deploy");
        run.until(|run| run.starts("deploy") == 2);
        run.finish();
        assert_eq!((run.starts("deploy"), run.starts("smoke")), (2, 2), "{program}");
    });
}

const AFTER_THE_START: &str = "(exec(SMOKE, after: [(deployed | take(1) | count()) on engine()]) on engine()).stdout";
/// An item that has been joined is forgotten, so another stays ahead of it.
const ITEM_OF_THE_START: &str = r#"deployed | take(2) | enumerate()
    | each(it => if it.index == 0 { exec(["ahead", "prelude=4"]).stdout } else { exec(SMOKE).stdout }, width: 2)"#;
const DEPLOYMENTS: [&str; 3] = ["DEPLOY", "range(1) | each(n => DEPLOY)", r#"concat("" | bytes(), DEPLOY) | xor(1)"#];

#[test]
fn so_is_what_waits_only_for_the_start_of_its_output() {
    DEPLOYMENTS.into_iter().for_each(|deployed| is_taken_back_early(deployed, AFTER_THE_START));
}

#[test]
fn so_is_an_item_that_was_cut_from_its_output() {
    DEPLOYMENTS.into_iter().for_each(|deployed| is_taken_back_early(deployed, ITEM_OF_THE_START));
}
