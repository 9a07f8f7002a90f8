//! Which runs start, and with what. The simulator in `crates/pipelines` has the races, crashes and restores.

use super::mock::{Flavour, GIT, HOOK_SECRET, Team, push_hook};
use super::{JOBS, NO_POLLS, SHOWING, rerun, shown};
use crate::support::{answer, assert_contains, eventually};
use serde_json::json;

#[test]
fn a_push_is_compared_with_the_last_success_and_with_every_commit_tried_since() {
    let mut team = Team::new(Flavour::GitHub, SHOWING, NO_POLLS);
    team.start(&[]);
    let compared = |branch, files: &[_]| {
        let (commit, run) = team.push(branch, files);
        let (event, _) = shown(&team, &run);
        (commit, json!([event["base"], event["changed"]]))
    };
    let (passed, _) = compared("main", &[("a", "1"), ("b", "1")]);
    team.service.expect(&team.push("main", &[("a", "2"), ("b", "2"), (".ci/ci.flow", "slip")]).1, "invalid");
    let (mended, got) = compared("main", &[("b", "1"), (".ci/ci.flow", SHOWING)]);
    assert_eq!(got, json!([passed, [".ci/ci.flow", "a", "b"]]));

    // The second branch only has the name of the first.
    compared("patch", &[("c", "1"), ("d", "1")]);
    team.service.shell("cd repo; git update-ref -d refs/heads/patch");
    assert_eq!(compared("patch", &[("c", "1")]).1, json!([mended, ["c"]]));

    team.service.shell(&format!("cd repo; git update-ref refs/heads/main {passed}"));
    assert_eq!(compared("main", &[]).1, json!([null, [".ci/ci.flow", "a", "b"]]));
}

#[test]
fn changed_has_what_a_rerun_put_back_and_what_a_force_push_removed() {
    let mut team = Team::new(Flavour::GitHub, SHOWING, NO_POLLS);
    team.start(&[]);
    let compared = |files: &[_]| {
        let (commit, run) = team.push("main", files);
        let (event, _) = shown(&team, &run);
        (commit, run, json!([event["base"], event["changed"]]))
    };
    let (first, run, _) = compared(&[("a", "1")]);
    let (second, ..) = compared(&[("a", "2")]);
    team.expect_success(rerun(&team, &run, json!({}), 201)["id"].as_str().unwrap());
    let (third, _, got) = compared(&[("b", "1")]);
    assert_eq!(got, json!([second, ["a", "b"]]));
    assert_eq!(compared(&[("c", "1")]).2, json!([third, ["c"]]));

    // The new mirror has never had the commits that the force-push drops.
    team.service.shell(&format!("git -C repo update-ref refs/heads/main {first}; rm -r .offshoot/service/mirrors"));
    assert_eq!(compared(&[]).2, json!([null, [".ci/ci.flow", "a", "b", "c"]]));
}

#[test]
fn a_poll_that_fails_is_soon_tried_again_and_a_damaged_mirror_is_made_anew() {
    let mut team = Team::new(Flavour::GitHub, JOBS, NO_POLLS);
    team.start(&[]);
    team.expect_success(&team.push("main", &[("kept", "text")]).1);
    team.service.kill();
    let commit = team.commit("main", &[]);
    team.service.shell(
        "id=$(git -C repo rev-parse main:kept | sed 's,..,&/,'); object=$(ls .offshoot/service/mirrors/*/objects/$id)
        rm -f $object; touch $object; mv repo away",
    );
    team.start(&[]);
    eventually("a complaint", || team.service.read("service.log").contains("pipeline web: ").then_some(()));
    team.service.shell("mv away repo");
    team.await_status(&commit, "web (main)", "success");
}

#[test]
fn a_filter_never_runs_a_large_hook_is_taken_and_only_a_commit_is_built() {
    let program = r#"treatment main() { read("picture") | stdout() }"#;
    let mut team = Team::new(Flavour::GitHub, program, &format!("on = ['push', 'tag']\n{NO_POLLS}"));
    team.start(&[]);
    team.push("main", &[]);
    team.service.shell("git -C .offshoot/service/mirrors/* config filter.lfs.smudge 'echo content'");
    let commit = team.commit("main", &[(".gitattributes", "picture filter=lfs"), ("picture", "pointer")]);
    let mut hook = push_hook("main", &commit);
    hook["commits"] = "x".repeat(5 << 20).into();
    assert_eq!(team.expect_success(&team.hook(&hook).unwrap()), "pointer");

    for object in ["main^{tree}", "main:picture"] {
        team.service.shell(&format!("cd repo; {GIT} tag -f odd {object}"));
        assert_eq!(team.hook(&push_hook("refs/tags/odd", &commit)), None);
    }
    hook["commits"] = "x".repeat(26 << 20).into();
    if let Ok(refused) = team.signed(&team.service, &hook, HOOK_SECRET).send() {
        assert_eq!(refused.status(), 413);
    }
    assert_eq!(
        answer(team.service.request(reqwest::Method::GET, "/v1/runs"), 200)["runs"].as_array().unwrap().len(),
        2
    );
}

#[test]
fn too_many_changed_paths_are_refused_by_name_or_given_as_none() {
    let program = |ty| format!("treatment main(event: {{changed: {ty}}}) {{ items([event]) | to_json() | stdout() }}");
    let mut team = Team::new(Flavour::GitHub, &program("List<String>"), &format!("on = ['tag']\n{NO_POLLS}"));
    team.start(&[]);
    let folder = format!("{}/", "f".repeat(199)).repeat(10);
    let paths = Vec::from_iter((0..2100).map(|number| format!("{folder}{number}")));
    let (_, run) = team.push("refs/tags/v1", &Vec::from_iter(paths.iter().map(|path| (path.as_str(), ""))));
    assert_contains(team.service.expect(&run, "invalid")["message"].take(), "`changed` has over");
    let (_, run) = team.push("refs/tags/v1", &[(".ci/ci.flow", &program("Option<List<String>>"))]);
    assert_eq!(team.expect_success(&run).trim(), r#"{"changed":null}"#);
}
