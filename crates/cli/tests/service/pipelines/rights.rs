//! A root has the rights that its trigger and today's file give it, whatever came before. Teams have one namespace.

use super::mock::{Flavour, Team};
use crate::support::{answer, assert_contains, eventually};
use reqwest::Method;
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// It notes its key, and fails, so that it can be resumed.
const NOTING: &str = r#"
treatment main(gate: String, key: Option<Secret>, target: String = "production") {
    sh('''echo "${KEY:-none}" > "$GATE.seen"; false''', env: { GATE: gate, KEY: key })
}"#;
const BRANCHES: [&str; 2] = ["main", "release/1"];
/// With the branches that each protects.
const LISTS: [(&str, [bool; 2]); 4] = [
    ("", [true, false]),
    ("branches = ['main']", [true, false]),
    ("branches = ['release/*']", [false, true]),
    ("branches = ['main', 'release/*']", [true, true]),
];
const STEPS: usize = 40;

struct File {
    list: usize,
    has_secret: bool,
    key: String,
}

impl File {
    fn write(&self, team: &Team) {
        let secret = if self.has_secret { "secrets = { key = 'file:web.key' }" } else { "" };
        team.service.write("web.key", &self.key);
        team.configure(&format!("poll = '1h'\n{}\n{secret}", LISTS[self.list].0));
    }

    fn gives_key_to(&self, branch: usize) -> bool {
        self.has_secret && LISTS[self.list].1[branch]
    }
}

#[derive(Clone)]
struct Run {
    id: String,
    /// `None` for an ordinary run.
    branch: Option<usize>,
    is_protected: bool,
    began_with_key: bool,
}

/// What its command got, unless none ran.
fn seen_by(team: &Team, id: &str) -> Option<String> {
    eventually("its end", || team.service.get(&format!("/v1/runs/{id}"))["finished_at"].as_f64());
    let seen = team.service.read("a.seen");
    std::fs::remove_file(team.service.path("a.seen")).ok().map(|()| seen.trim().into())
}

fn rerun(team: &Team, run: &Run, body: Value) -> Option<String> {
    let request = team.service.request(Method::POST, &format!("/v1/runs/{}/rerun", run.id)).json(&body);
    request.send().unwrap().json::<Value>().unwrap()["id"].as_str().map(String::from)
}

/// Gives how often each kind of thing has happened.
fn play(seed: u64) -> BTreeMap<&'static str, usize> {
    let (mut random, mut team) = (fastrand::Rng::with_seed(seed), Team::new(Flavour::GitHub, NOTING, ""));
    let mut file = File { list: 3, has_secret: true, key: "the-first-key".into() };
    let (mut runs, mut counts) = (Vec::<Run>::new(), BTreeMap::new());
    file.write(&team);
    team.start(&[]);
    for step in 0..STEPS {
        let with_key = runs.iter().rfind(|run| run.began_with_key);
        let earlier = with_key.filter(|_| random.usize(..3) > 0).or(runs.last()).cloned();
        if random.bool() {
            let key = format!("the-key-of-step-{step}");
            file = File { list: random.usize(..LISTS.len()), has_secret: random.usize(..5) > 0, key };
            file.write(&team);
        }
        let (what, run) = match (random.usize(..6), earlier) {
            (1 | 2, Some(run)) => {
                let request = team.service.request(Method::POST, &format!("/v1/runs/{}/resume", run.id));
                if let Some(refusal) = request.send().unwrap().json::<Value>().unwrap().get("error") {
                    assert_contains(refusal, "has superseded it");
                    continue;
                }
                ("resume", run)
            }
            (3, Some(run @ Run { branch: Some(branch), .. })) => {
                let (id, is_protected) = (rerun(&team, &run, json!({})).unwrap(), run.is_protected);
                let is_protected = is_protected && LISTS[file.list].1[branch];
                ("rerun", Run { id, is_protected, began_with_key: is_protected && file.has_secret, ..run })
            }
            (4, Some(run)) => {
                let key = if run.began_with_key { "file:web.key" } else { "" };
                let parameters = json!({ "gate": team.service.path("a"), "key": key, "target": format!("{step}") });
                let Some(id) = rerun(&team, &run, json!({ "parameters": parameters })) else {
                    assert!(run.began_with_key);
                    *counts.entry("refused change").or_default() += 1;
                    continue;
                };
                ("change", Run { id, branch: None, is_protected: false, began_with_key: false })
            }
            _ => {
                let branch = random.usize(..BRANCHES.len());
                let is_protected = LISTS[file.list].1[branch];
                if file.list > 0 && !is_protected {
                    continue;
                }
                let id = team.push(BRANCHES[branch], &[("step", &step.to_string())]).1;
                ("push", Run { id, branch: Some(branch), is_protected, began_with_key: file.gives_key_to(branch) })
            }
        };
        let expected = match run.began_with_key {
            true => run.branch.filter(|&branch| file.gives_key_to(branch)).map(|_| file.key.clone()),
            false => Some("none".into()),
        };
        assert_eq!(seen_by(&team, &run.id), expected, "seed {seed}, step {step}: {what}");
        if expected.is_none() {
            assert_contains(team.service.get(&format!("/v1/runs/{}", run.id)), "no longer gives");
        }
        *counts.entry(if expected.is_some() { what } else { "refused root" }).or_default() += 1;
        runs.push(run);
    }
    counts
}

#[test]
fn a_root_gets_a_pipelines_secret_just_if_todays_file_gives_it_to_its_trigger() {
    let plays = Vec::from_iter((0..3).map(|seed| std::thread::spawn(move || play(seed))));
    let kinds = BTreeMap::from_iter(plays.into_iter().flat_map(|play| play.join().unwrap()));
    assert_eq!(
        Vec::from_iter(kinds.into_keys()),
        ["change", "push", "refused change", "refused root", "rerun", "resume"]
    );
}

#[test]
fn a_poll_that_began_before_the_file_changed_gives_a_later_commit_the_new_file() {
    let mut team = Team::new(Flavour::GitHub, NOTING, "poll = '1h'");
    team.commit("refs/pull/1/head", &[("pull", "1")]);
    team.start(&[]);
    assert_eq!(seen_by(&team, &team.push("main", &[]).1).as_deref(), Some("none"));
    team.service.kill();
    // The next poll has a reason to look at `main` again, once the forge has answered.
    team.commit("main", &[("step", "1")]);
    team.configure("poll = '1h'\nsecrets = { key = 'file:web.key' }");
    team.forge().held = Some(0);
    team.start(&[]);
    eventually("the poll's question", || team.forge().held.filter(|&held| held > 0));
    team.configure("poll = '1h'");
    let commit = team.commit("main", &[("step", "2")]);
    team.forge().held = None;
    let id = eventually("its run", || team.runs(&commit).first()?["id"].as_str().map(String::from));
    assert_eq!(seen_by(&team, &id).as_deref(), Some("none"));
}

#[test]
fn a_branch_that_is_no_longer_the_default_one_loses_the_secrets() {
    let mut team = Team::new(Flavour::GitHub, NOTING, "poll = '1h'\nsecrets = { key = 'file:web.key' }");
    team.start(&[]);
    let (_, old) = team.push("main", &[]);
    assert_eq!(seen_by(&team, &old).as_deref(), Some("the-key-of-the-team"));
    team.service.kill();
    team.service
        .shell("rm -r .offshoot/service/mirrors; cd repo; git branch trunk; git symbolic-ref HEAD refs/heads/trunk");
    team.start(&[]);
    team.service.order(&old, "resume", 200);
    assert_eq!(seen_by(&team, &old), None);
}

#[test]
fn parameters_that_shared_a_place_never_get_one_anothers_secret() {
    let program = NOTING.replace("key: Option<Secret>", "key: Option<Secret>, boss: Option<Secret>");
    let file = |secrets: &str| format!("poll = '1h'\nsecrets = {{ {secrets} }}");
    let mut team = Team::new(Flavour::GitHub, &program, &file("boss = 'file:web.key', key = 'file:web.key'"));
    team.service.write("boss.key", "the-key-of-the-boss");
    team.start(&[]);
    let (_, id) = team.push("main", &[]);
    assert_eq!(seen_by(&team, &id).as_deref(), Some("the-key-of-the-team"));
    for (secrets, expected) in [
        ("boss = 'file:boss.key', key = 'file:web.key'", None),
        ("boss = 'file:web.key'", None),
        ("boss = 'file:boss.key', key = 'file:boss.key'", Some("the-key-of-the-boss")),
    ] {
        team.configure(&file(secrets));
        team.service.order(&id, "resume", 200);
        assert_eq!(seen_by(&team, &id).as_deref(), expected, "{secrets}");
    }
}

#[test]
fn a_run_with_no_secret_or_place_needs_no_word_from_its_repository() {
    let mut team = Team::new(Flavour::GitHub, NOTING, "poll = '1h'");
    team.start(&[]);
    let (_, id) = team.push("main", &[]);
    assert_eq!(seen_by(&team, &id).as_deref(), Some("none"));
    team.service.kill();
    team.service.shell("rm -r .offshoot/service/mirrors; mv repo away");
    team.start(&[]);
    team.service.order(&id, "resume", 200);
    assert_eq!(seen_by(&team, &id).as_deref(), Some("none"));
}

#[test]
fn a_withdrawn_secret_stops_only_a_finally_that_takes_it() {
    const PROGRAM: &str = r#"
treatment main(gate: String, key: Option<Secret>, other: Option<Secret>, same: Option<Secret> = key) {
    sh('''true''', env: { KEY: key, OTHER: other, SAME: same }, after: [approval("go")])
}
treatment finally(gate: String, same: Option<Secret>) {
    sh('''echo "$KEY" > "$GATE.seen"''', env: { GATE: gate, KEY: same })
}"#;
    let file =
        |secrets: &str| format!("poll = '1h'\noptions = {{ lease = '5s', grace = '0s' }}\nsecrets = {{ {secrets} }}");
    let (key, other) = ("key = 'file:web.key'", "other = 'file:other.key'");
    let mut team = Team::new(Flavour::GitHub, PROGRAM, "poll = '1h'");
    team.service.write("other.key", "another-key");
    team.start(&[]);
    for (left, expected) in [(key, Some("the-key-of-the-team")), (other, None)] {
        team.configure(&file(&format!("{key}, {other}")));
        let (_, id) = team.push("main", &[("left", left)]);
        eventually("its wait", || (team.service.get(&format!("/v1/runs/{id}"))["status"] == "waiting").then_some(()));
        team.configure(&file(left));
        team.service.order(&id, "cancel", 200);
        assert_eq!(seen_by(&team, &id).as_deref(), expected, "{left}");
    }
}

#[test]
fn a_teams_name_stays_with_the_pipeline_or_the_lone_token_that_had_it_first() {
    let mut team = Team::new(Flavour::GitHub, NOTING, "team = 'deploy'");
    let tokens = "the-long-token-of-lone lone\n";
    team.service.write(".offshoot/service/token", tokens);
    team.start(&[]);
    team.service.write(".offshoot/service/token", &format!("the-long-token-of-deploy deploy\n{tokens}"));
    let submit = team.service.request(Method::POST, "/v1/runs").json(&team.service.submission("b"));
    assert_eq!(answer(submit, 201)["team"], "deploy (alone)");

    for (name, complaint) in [("lone", "has the name of the token `lone`"), ("other", "--teams-trust-each-other")] {
        team.configure(&format!("team = '{name}'"));
        eventually("a complaint", || team.service.read("service.log").contains(complaint).then_some(()));
    }
    team.service.write(".offshoot/service/token", "the-long-token-of-ana ana web\n");
    assert_contains(answer(team.service.request(Method::GET, "/v1/runs"), 403), "after the team `deploy`");
    team.service.kill();
    let words = ["serve", "--listen=127.0.0.1:0", "--pipelines=pipelines.toml"];
    assert_contains(team.service.command(&words, 2).1, "`other` has come after the team `web`");
}
