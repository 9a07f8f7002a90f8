//! `serve --pipelines`: from a push to a status.

#[cfg(target_os = "linux")]
mod gitea;
mod mock;
mod rights;
mod starts;
mod statuses;

use crate::replicas::with_shared;
use crate::shared_state::lose;
use crate::support::{Service, answer, assert_contains, eventually};
use mock::{Flavour, GIT, HOOK_SECRET, Team, push_hook};
use reqwest::Method;
use serde_json::{Value, json};

/// Its job `test` waits while `a.hold` exists, and fails if `a.fail` does.
const JOBS: &str = r#"
treatment main(gate: String) {
    let lint = sh("test -f ci.flow", files: read_files(".ci/*"))
    let shards = items([1, 2]) | each(n => sh("true"))
    let test = sh('''
        echo >> "$GATE.starts"
        while [ -e "$GATE.hold" ]; do sleep 0.05; done
        [ ! -e "$GATE.fail" ]
    ''', env: { GATE: gate }, after: [lint], freeze: false)
}"#;

/// It prints its event, and then its key.
const SHOWING: &str = r#"
treatment main(event: {kind: String, ref: String, base: Option<String>, number: Option<Int>, changed: List<String>}, key: Option<Secret>) {
    items([event]) | to_json() | sh('''cat; echo "${KEY:+has key}"''', env: { KEY: key }) | stdout()
}"#;
const WITH_KEY: &str = "on = ['push', 'pull_request', 'tag']\nsecrets = { key = 'file:web.key' }";
const NO_POLLS: &str = "poll = '1h'";

fn shown(team: &Team, run: &str) -> (Value, bool) {
    let printed = team.expect_success(run);
    let (event, key) = printed.split_once('\n').unwrap();
    (serde_json::from_str(event).unwrap(), key == "has key\n")
}

fn rerun(team: &Team, run: &str, body: Value, code: u16) -> Value {
    answer(team.service.request(Method::POST, &format!("/v1/runs/{run}/rerun")).json(&body), code)
}

#[test]
fn the_forge_ends_up_with_the_true_statuses_after_a_restart_an_outage_and_a_resume() {
    for (flavour, [open, failed]) in
        [(Flavour::GitHub, ["pending", "failure"]), (Flavour::GitLab, ["running", "failed"])]
    {
        let mut team = Team::new(flavour, JOBS, NO_POLLS);
        team.start(&[]);
        ["a.hold", "a.fail"].into_iter().for_each(|name| team.service.write(name, ""));
        let (commit, run) = team.push("main", &[]);
        team.await_status(&commit, "web (main) / lint", "success");
        team.await_status(&commit, "web (main) / test", open);
        assert_eq!(
            team.await_status(&commit, "web (main)", open)["target_url"],
            format!("{}/#run={run}", team.service.url)
        );

        team.service.kill();
        team.forge().is_down = true;
        team.service.release("a");
        team.start(&[]);
        team.service.expect(&run, "failed");
        eventually("a try", || (team.forge().refusals > 0).then_some(()));
        team.service.kill();
        team.forge().is_down = false;
        team.start(&[]);
        team.await_status(&commit, "web (main)", failed);
        team.await_status(&commit, "web (main) / test", failed);
        team.await_status(&commit, "web (main) / lint", "success");

        std::fs::remove_file(team.service.path("a.fail")).unwrap();
        team.service.order(&run, "resume", 200);
        for name in ["", " / test", " / shards", " / lint"] {
            team.await_status(&commit, &format!("web (main){name}"), "success");
        }
        assert_eq!(team.runs(&commit).len(), 1);
    }
}

#[test]
fn a_job_whose_commands_succeed_is_not_green_if_another_of_its_steps_fails() {
    let program = r#"
        treatment main(gate: String) {
            let count = to_int(sh('''test -e "$GATE.fail" || printf 1''', env: { GATE: gate }) | text())
        }"#;
    let mut team = Team::new(Flavour::GitHub, program, &format!("{NO_POLLS}\noptions = {{ keep-going = true }}"));
    team.start(&[]);
    team.service.write("a.fail", "");
    let (commit, _) = team.push("main", &[]);
    team.await_status(&commit, "web (main)", "failure");
    team.await_status(&commit, "web (main) / count", "failure");

    // Only one of the failures is named by the run's ending.
    let program = r#"
        treatment main() {
            let one = verify()
            let other = verify()
        }
        treatment verify() {
            if (sh("printf low") | text()) == "low" { fail("too low") }
        }"#;
    let (commit, _) = team.push("main", &[(".ci/ci.flow", program)]);
    team.await_status(&commit, "web (main)", "failure");
    for job in ["one", "other"] {
        let sent = team.forge().statuses[&(commit.clone(), format!("web (main) / {job}"))].clone();
        assert!(sent.iter().all(|status| status["state"] != "success"), "{sent:?}");
    }
}

#[test]
fn a_job_turns_green_once_all_its_steps_are_over_and_no_sooner() {
    let program = r#"
        treatment main(gate: String) {
            let held = sh('''while [ -e "$GATE.hold" ]; do sleep 0.05; done''', env: { GATE: gate }, freeze: false)
            let first = sh("printf 1") | text()
            let count = to_int((sh("printf 2") | text()) + (held | text()) + "x")
            let shards = items([1, 2]) | each(n => sh("true", after: [first]))
            let saved = if first == "1" { sh("printf 3") | write("saved") } else { 0 }
            let broken = sh("false")
        }"#;
    let mut team = Team::new(Flavour::GitHub, program, &format!("{NO_POLLS}\noptions = {{ keep-going = true }}"));
    team.start(&[]);
    team.service.write("a.hold", "");
    let (commit, _) = team.push("main", &[]);
    for (job, state) in [("first", "success"), ("shards", "success"), ("saved", "success"), ("broken", "failure")] {
        team.await_status(&commit, &format!("web (main) / {job}"), state);
    }
    team.await_status(&commit, "web (main) / count", "pending");
    team.service.release("a");
    team.await_status(&commit, "web (main)", "failure");
    let sent = team.forge().statuses[&(commit.clone(), "web (main) / count".into())].clone();
    assert!(sent.iter().all(|status| status["state"] != "success"), "{sent:?}");
    assert_ne!(sent[sent.len() - 1]["state"], "pending");
}

#[test]
fn a_push_supersedes_its_branchs_run_and_a_repeated_late_or_missing_hook_changes_nothing() {
    let mut team = Team::new(Flavour::GitHub, JOBS, NO_POLLS);
    team.start(&[]);
    team.service.write("a.hold", "");
    let (old, old_run) = team.push("main", &[("old", "")]);
    assert_eq!(team.hook(&push_hook("main", &old)), Some(old_run.clone()));
    let (_, other_run) = team.push("other", &[]);
    let (new, new_run) = team.push("main", &[("new", "")]);
    assert_eq!(team.hook(&push_hook("main", &old)), Some(new_run.clone()));
    assert_contains(team.await_status(&old, "web (main)", "error")["description"].take(), "superseded");
    let base = |run| team.service.get(&format!("/v1/runs/{run}"))["trigger"]["base"].take();
    assert!(base(&new_run).is_string() && base(&new_run) == base(&old_run));
    team.service.release("a");
    team.await_status(&new, "web (main)", "success");
    team.expect_success(&other_run);

    team.service.kill();
    let unheard = team.commit("main", &[("unheard", "")]);
    team.start(&[]);
    team.await_status(&unheard, "web (main)", "success");
    team.configure("poll = '100ms'");
    let (pulled, _) = team.open_pull_request(7, false, &[]);
    team.await_status(&pulled, "web (pull request)", "success");
    assert_eq!(team.service.get("/v1/runs")["runs"].as_array().unwrap().len(), 5);
}

#[test]
fn only_a_protected_branch_or_a_tag_has_secrets_and_a_commits_text_stays_text() {
    for flavour in [Flavour::GitHub, Flavour::GitLab] {
        let mut team = Team::new(flavour, SHOWING, &format!("{WITH_KEY}\n{NO_POLLS}"));
        team.service.shell("cd repo; git tag old");
        let first = team.service.shell("cd repo; git rev-parse main").trim().to_owned();
        team.start(&[]);
        let (odd_file, odd_branch) = ("$(touch x) \"a\",\nb", "--upload-pack=`x`;'$(y)',\"😀");
        let (main, run) = team.push("main", &[(odd_file, "")]);
        let event =
            json!({ "kind": "push", "ref": "refs/heads/main", "base": first, "number": null, "changed": [odd_file] });
        assert_eq!(shown(&team, &run), (event, true));

        let (commit, run) = team.push(odd_branch, &[("b", "")]);
        let event = json!({ "kind": "push", "ref": format!("refs/heads/{odd_branch}"), "base": main, "number": null, "changed": ["b"] });
        assert_eq!(shown(&team, &run), (event, false));
        team.await_status(&commit, team.runs(&commit)[0]["name"].as_str().unwrap(), "success");

        let (_, hook) = team.open_pull_request(7, false, &[("c", "")]);
        team.commit("main", &[("later", "")]);
        let (event, has_key) = shown(&team, &team.hook(&hook).unwrap());
        assert_eq!(
            (&event["number"], &event["base"], &event["changed"], has_key),
            (&json!(7), &json!(main), &json!(["c"]), false)
        );

        team.service.shell(&format!("cd repo; {GIT} tag -a -m v1 v1 {main}"));
        let run = team.hook(&push_hook("refs/tags/v1", &main)).unwrap();
        let (event, has_key) = shown(&team, &run);
        assert_eq!((&event["kind"], has_key), (&json!("tag"), true));
        assert_eq!(team.runs(&first), [] as [Value; 0]);

        let same = rerun(&team, &run, json!({}), 201);
        assert!(same["trigger"]["is_protected"] == true && shown(&team, same["id"].as_str().unwrap()).1);
        let mut parameters = json!({ "event": event.to_string().replace("v1", "v2"), "key": "file:web.key" });
        assert_contains(rerun(&team, &run, json!({ "parameters": parameters }), 422), "must be given again");
        parameters["key"] = "".into();
        let changed = rerun(&team, &run, json!({ "parameters": parameters }), 201);
        assert!(
            changed["trigger"].is_null()
                && changed["group"].is_null()
                && !shown(&team, changed["id"].as_str().unwrap()).1
        );
    }
}

#[test]
fn a_branch_reads_mains_cache_and_nothing_else_writes_there() {
    let program =
        r#"treatment main() { sh("cat input; date +%s%N", files: read_files("input"), cache: true) | stdout() }"#;
    let mut team = Team::new(Flavour::GitHub, program, NO_POLLS);
    team.service.write(".offshoot/service/token", "a-token-that-has-no-team\n");
    team.start(&[]);
    let built = |branch, input| team.expect_success(&team.push(branch, &[("input", input)]).1);
    let of_main = built("main", "one");
    assert_eq!(built("feature", "one"), of_main);
    let of_branch = built("feature", "two");
    let of_pull = team.expect_success(&team.hook(&team.open_pull_request(1, false, &[("input", "two")]).1).unwrap());
    assert!(![of_branch, of_pull].contains(&built("main", "two")));

    assert_eq!(rerun(&team, &team.push("main", &[]).1, json!({}), 201)["team"], "web");

    let scope = team.service.get("/v1/runs")["runs"][0]["group"].take();
    for (field, value) in [("options", json!({ "cache-scope": scope })), ("group", scope), ("trigger", json!({}))] {
        let mut submission = team.service.submission("b");
        submission[field] = value;
        answer(team.service.request(Method::POST, "/v1/runs").json(&submission), 422);
    }
}

#[test]
fn a_forks_pull_request_runs_nothing_without_isolation_however_it_is_found() {
    for (flavour, failed) in [(Flavour::GitHub, "failure"), (Flavour::GitLab, "failed")] {
        let mut team = Team::new(flavour, JOBS, NO_POLLS);
        team.start(&[]);
        let (hooked, hook) = team.open_pull_request(1, true, &[]);
        let run = team.hook(&hook).unwrap();
        // As from another repository that has the same secret, where number 2 is the team's own.
        let (misnamed, _) = team.open_pull_request(2, true, &[]);
        team.hook(&Team::new(flavour, "", "").open_pull_request(2, false, &[]).1);
        let (polled, _) = team.open_pull_request(3, true, &[]);
        team.configure("poll = '100ms'");
        for commit in [hooked, misnamed, polled] {
            assert_contains(team.await_status(&commit, "web (pull request)", failed), "--isolate");
        }
        assert_contains(rerun(&team, &run, json!({}), 422), "--isolate");
        assert_contains(rerun(&team, &run, json!({ "parameters": { "gate": "b" } }), 422), "a fork's run");
        team.service.order(&run, "resume", 200);
        let ended = eventually("its end", || {
            Some(team.service.get(&format!("/v1/runs/{run}"))).filter(|it| it["finished_at"].is_number())
        });
        assert_contains(ended["message"].clone(), "--isolate");
        assert_eq!(team.service.starts("a"), 0);
    }
}

#[test]
fn what_is_wrong_is_refused_by_name_and_a_bad_file_leaves_the_old_one() {
    let mut team = Team::new(Flavour::GitHub, JOBS, "brnaches = []");
    let words = ["serve", "--listen=127.0.0.1:0", "--pipelines=pipelines.toml"];
    assert_contains(team.service.command(&words, 2).1, "line 9: unknown field `brnaches`");
    team.configure(&format!("branches = ['main']\n{NO_POLLS}"));
    team.start(&[]);
    let hook = push_hook("main", &team.service.shell("cd repo; printf $(git rev-parse main)"));
    assert_contains(answer(team.signed(&team.service, &hook, "another"), 401), "signature is wrong");
    assert_contains(answer(team.service.request(Method::POST, "/v1/hooks/web").json(&hook), 401), "no signature");
    assert_contains(answer(team.service.anonymous(Method::POST, "/v1/hooks/api"), 404), "no pipeline");
    assert_contains(answer(team.signed(&team.service, &json!([]), HOOK_SECRET), 400), "JSON object");
    assert_eq!(team.hook(&json!({ "zen": "Keep it simple" })), None);
    assert_eq!(team.hook(&push_hook("other", &team.commit("other", &[]))), None);
    assert_eq!(team.service.get("/v1/runs")["runs"], json!([]));

    team.configure("schedule = 'often'");
    for (program, reason) in [
        ("treatment main( {", "ci.flow:1"),
        ("use \"../../web.key\"\ntreatment main() {}", "outside the repository"),
        ("treatment main(key: Secret = \"file:../web.key\") {}", "Secret"),
        ("treatment main(event: {author: String}) {}", "author"),
    ] {
        let (commit, run) = team.push("main", &[(".ci/ci.flow", program)]);
        assert_contains(team.service.expect(&run, "invalid")["message"].take(), reason);
        team.await_status(&commit, "web (main)", "failure");
    }
    assert_contains(team.service.read("service.log"), "line 9: `schedule` is cron");
}

#[test]
fn only_a_pipelines_approvers_answer_for_its_protected_runs() {
    let mut team =
        Team::new(Flavour::GitHub, r#"treatment main() { let who = approval("ship") }"#, "approvers = ['ana']");
    team.service.write(".offshoot/service/token", "the-long-token-of-bob bob\nthe-long-token-of-ana ana\n");
    team.start(&[]);
    let approve = |run: &str, name: &str, code| {
        let path = format!("/v1/runs/{run}/approvals");
        eventually("the question", || (team.service.get(&path) != json!([])).then_some(()));
        let request = team.service.anonymous(Method::POST, &path).bearer_auth(format!("the-long-token-of-{name}"));
        answer(request.json(&json!({ "name": "ship", "approve": true })), code)
    };
    let ((commit, run), (_, of_branch)) = (team.push("main", &[]), team.push("other", &[]));
    assert_contains(approve(&run, "bob", 409), "`approvers`");
    approve(&of_branch, "bob", 200);
    approve(&run, "ana", 200);
    team.await_status(&commit, "web (main)", "success");
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn replicas_start_one_run_for_a_commit_or_a_schedule_and_one_tells_of_a_lost_ones() {
    with_shared(|shared| {
        let mut team = Team::new(Flavour::GitHub, JOBS, "poll = '100ms'\nschedule = '0 0 1 1 *'");
        let file = format!("--pipelines={}", team.service.path("pipelines.toml").display());
        shared.start(&mut team.service, &[&file]);
        team.service.write("a.hold", "");
        let (held, run) = team.push("main", &[]);
        team.await_status(&held, "web (main) / test", "pending");
        team.service.await_starts("a", 1);
        let others = [(); 2].map(|()| shared.replica(&[&file]));
        lose(&mut team.service, &run);
        team.service.release("a");
        team.await_status(&held, "web (main) / test", "success");
        team.await_status(&held, "web (main)", "success");

        shared.start(&mut team.service, &[&file]);
        for branch in ["b", "c", "d"] {
            let commit = team.commit(branch, &[]);
            let requests =
                others.each_ref().map(|it: &Service| team.signed(it, &push_hook(branch, &commit), HOOK_SECRET));
            std::thread::scope(|scope| {
                requests.into_iter().for_each(|it| _ = scope.spawn(|| it.send().unwrap().error_for_status().unwrap()))
            });
            team.await_status(&commit, &format!("web ({branch})"), "success");
            assert_eq!(team.runs(&commit).len(), 1);
        }
        // As if it had last fired years ago.
        shared
            .database
            .sql(r#"UPDATE offshoot.heads SET json = '{"count": 1, "commit": ""}' WHERE name LIKE 'schedule 0%'"#);
        team.await_status(&held, "web (schedule main)", "success");
        assert_eq!(team.runs(&held).len(), 2);
    });
}
