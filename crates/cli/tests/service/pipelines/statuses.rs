//! What the forge ends up with.

use super::mock::{Flavour, Team};
use super::{JOBS, NO_POLLS, rerun};
use serde_json::json;

#[test]
fn a_commit_shows_the_worst_of_its_open_pull_requests_as_they_are_now() {
    let program = r#"
        treatment main(event: {changed: List<String>}) {
            let test = items(event.changed) | each(path => sh('''[ "$FILE" != broken ]''', env: { FILE: path }))
        }"#;
    let mut team = Team::new(Flavour::GitHub, program, "on = ['pull_request']\npoll = '100ms'");
    team.start(&[]);
    let lower = team.commit("lower", &[("broken", "")]);
    team.service.shell(&format!("cd repo; git branch upper {lower}"));
    let commit = team.commit("upper", &[("sound", "")]);
    let set = |number: u64, state: &str, target: &str| {
        let [head, base] = ["upper", target].map(|name| json!({ "ref": name, "sha": commit, "repo": { "id": 1 } }));
        let described = json!({ "number": number, "state": state, "head": head, "base": base });
        team.forge().pulls.insert(number.to_string(), described);
        team.service.shell(&format!("cd repo; git update-ref refs/pull/{number}/head {commit}"));
    };
    let await_state =
        |state| ["", " / test"].map(|job| team.await_status(&commit, &format!("web (pull request){job}"), state));
    set(2, "closed", "lower");
    set(1, "open", "lower");
    await_state("success");
    set(1, "open", "main");
    await_state("failure");
    let (count, of_old_target) =
        (|| team.forge().statuses.values().flatten().count(), team.runs(&commit)[1]["id"].clone());
    let before = count();
    team.expect_success(rerun(&team, of_old_target.as_str().unwrap(), json!({}), 201)["id"].as_str().unwrap());
    set(2, "open", "lower");
    let second = crate::support::eventually("its run", || {
        team.runs(&commit).into_iter().find(|it| it["trigger"]["number"] == 2)
    });
    team.expect_success(second["id"].as_str().unwrap());
    assert_eq!(count(), before);
    set(1, "closed", "main");
    await_state("success");
    set(1, "open", "main");
    await_state("failure");
    assert_eq!(team.runs(&commit).len(), 4);

    // Gitea can delete one, and its ref with it.
    team.service.shell("git -C repo update-ref -d refs/pull/1/head");
    team.forge().pulls.remove("1");
    await_state("success");
}

#[test]
fn no_job_is_green_for_a_caught_failure_or_a_namesake_and_none_stays_red_after_a_rerun() {
    let program = r#"
        treatment main(gate: String) {
            let tests = try { sh('''[ ! -e "$GATE.fail" ]''', env: { GATE: gate }) }
            let testDB = sh("true")
            if !tests.ok { let testDb = sh("false", after: [testDB]) }
        }"#;
    let mut team = Team::new(Flavour::GitHub, program, NO_POLLS);
    team.start(&[]);
    team.service.write("a.fail", "");
    let (commit, run) = team.push("main", &[]);
    let names = ["", " / tests", " / testDB", " / testDb"].map(|job| format!("web (main){job}"));
    names.iter().for_each(|name| _ = team.await_status(&commit, name, "failure"));
    assert!(team.forge().statuses[&(commit.clone(), names[1].clone())].iter().all(|it| it["state"] != "success"));
    std::fs::remove_file(team.service.path("a.fail")).unwrap();
    rerun(&team, &run, json!({}), 201);
    names.iter().for_each(|name| _ = team.await_status(&commit, name, "success"));
}

#[test]
fn no_job_is_green_for_a_caught_failure_that_is_no_commands() {
    let program = r#"
        treatment main() {
            let tests = try { if (sh("printf low") | text()) == "low" { fail("the coverage is too low") } }
            if !tests.ok { fail("the tests failed") }
        }"#;
    let mut team = Team::new(Flavour::GitHub, program, NO_POLLS);
    team.start(&[]);
    let (commit, _) = team.push("main", &[]);
    team.await_status(&commit, "web (main)", "failure");
    let name = "web (main) / tests";
    let last = || team.forge().statuses.get(&(commit.clone(), name.into()))?.last().cloned();
    crate::support::eventually("its last status", || last().filter(|it| it["state"] != "pending"));
    assert!(team.forge().statuses[&(commit.clone(), name.into())].iter().all(|it| it["state"] != "success"));
}

#[test]
fn statuses_name_their_branch_heed_a_pause_follow_a_rename_and_come_once() {
    let mut team = Team::new(Flavour::GitLab, JOBS, NO_POLLS);
    team.start(&[]);
    team.forge().allowance = Some(1);
    team.forge().is_renamed = true;
    let pushed = ["one", "other"].map(|branch| (branch, team.push(branch, &[]).0));
    for (branch, commit) in &pushed {
        assert_eq!(team.await_status(commit, &format!("web ({branch})"), "success")["ref"], *branch);
    }
    assert_eq!(team.forge().requests_in_pause, 0);
    assert!(team.forge().statuses.values().all(|sent| sent.iter().filter(|it| it["state"] == "success").count() == 1));

    // The run is over before the file has the repository's new address.
    team.forge().is_down = true;
    let (commit, run) = team.push("main", &[]);
    team.expect_success(&run);
    team.service.kill();
    team.service.shell("mv repo moved; sed -i s/\\'repo\\'/\\'moved\\'/ pipelines.toml");
    team.forge().is_down = false;
    team.start(&[]);
    team.await_status(&commit, "web (main)", "success");
}
