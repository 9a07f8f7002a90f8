//! A real Gitea sends the hooks, and has the repository and the statuses.

use super::mock::{GIT, HOOK_SECRET};
use crate::identity::{GIVING, parts};
use crate::object_storage::seaweed::ports;
use crate::own_network::has_passed_inside;
use crate::support::{Process, Service, assert_contains, eventually};
use reqwest::Method;
use reqwest::blocking::Client;
use serde_json::{Value, json};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use tempfile::TempDir;

/// Gitea doesn't run as root.
const NOBODY: u32 = 65534;
const PASSWORD: &str = "a-password-for-tests";

struct Gitea {
    _process: Process,
    _folder: TempDir,
    address: String,
    http: Client,
}

impl Gitea {
    /// It has the users `acme` and `stranger`.
    fn start() -> Self {
        let (folder, port) = (tempfile::tempdir().unwrap(), ports::reserve());
        std::os::unix::fs::chown(&folder, Some(NOBODY), Some(NOBODY)).unwrap();
        let settings = format!(
            "[server]\nHTTP_ADDR=127.0.0.1\nHTTP_PORT={port}\nDISABLE_SSH=true\nOFFLINE_MODE=true\n[database]\nDB_TYPE=sqlite3\n\
             SQLITE_TIMEOUT=60000\n[security]\nINSTALL_LOCK=true\nPASSWORD_HASH_ALGO=pbkdf2_v1\n[webhook]\nALLOWED_HOST_LIST=loopback\n\
             [cron.update_checker]\nENABLED=false\n[picture]\nDISABLE_GRAVATAR=true\n"
        );
        std::fs::write(folder.path().join("app.ini"), settings).unwrap();
        std::os::unix::fs::chown(folder.path().join("app.ini"), Some(NOBODY), Some(NOBODY)).unwrap();
        let gitea = |words: &str| {
            let mut command = Command::new("gitea");
            command
                .arg("--work-path")
                .arg(folder.path())
                .arg("--config")
                .arg(folder.path().join("app.ini"))
                .args(words.split(' '));
            command.env("HOME", folder.path()).current_dir(&folder).uid(NOBODY).gid(NOBODY).stdout(Stdio::null());
            command
        };
        let users = ["acme", "stranger"].map(|name| {
            format!("admin user create --username {name} --password {PASSWORD} --email {name}@example.test --must-change-password=false")
        });
        assert!(["migrate", &users[0], &users[1]].into_iter().all(|words| gitea(words).status().unwrap().success()));
        let (process, address) = (Process(gitea("web").spawn().unwrap()), format!("127.0.0.1:{port}"));
        let http = Client::builder().no_proxy().tls_certs_only([]).timeout(None).build().unwrap();
        eventually("Gitea", || http.get(format!("http://{address}/api/healthz")).send().ok());
        Self { _process: process, _folder: folder, address, http }
    }

    fn ask(&self, user: &str, method: Method, path: &str, body: Value) -> Value {
        let request = self.http.request(method, format!("http://{}/api/v1/{path}", self.address));
        let response = request.basic_auth(user, Some(PASSWORD)).json(&body).send().unwrap();
        assert!(response.status().is_success(), "{path}: {:?}", response.text());
        response.json().unwrap_or_default()
    }

    /// Commits the files in `repo`, and pushes them as that user.
    fn push(&self, service: &Service, user: &str, owner: &str, target: &str) -> String {
        let url = format!("http://{user}:{PASSWORD}@{}/{owner}/web.git", self.address);
        service.shell(&format!(
            "cd repo; git add -A; {GIT} commit -q --allow-empty -m change; no_proxy=* git push -q {url} HEAD:{target}
            printf $(git rev-parse HEAD)"
        ))
    }

    /// Gives the id of the run that it links to.
    fn await_end(&self, commit: &str, name: &str, expected: &str) -> String {
        let status = eventually(name, || {
            let latest = self.ask("acme", Method::GET, &format!("repos/acme/web/commits/{commit}/status"), Value::Null);
            latest["statuses"].as_array()?.iter().find(|it| it["context"] == name && it["status"] != "pending").cloned()
        });
        assert_eq!(status["status"], expected, "{status}");
        status["target_url"].as_str().unwrap().split_once("#run=").unwrap().1.into()
    }
}

/// `check` says whether it has the key. The file `place` names a file to read as well.
const PROGRAM: &str = r#"
treatment main(key: Option<Secret>) {
    let check = sh('''echo "${KEY:-no key}" | tr a-z A-Z; cat''', env: { KEY: key }, stdin: read("PLACE"))
    check | stdout()
}"#;

#[test]
#[ignore = "needs root, and `gitea` on PATH"]
fn a_private_repository_is_built_and_a_stranger_gets_no_secret_identity_or_place_of_the_teams() {
    if has_passed_inside() {
        return;
    }
    let (gitea, mut service) = (Gitea::start(), Service::stopped());
    let post = |user, path: &str, body| gitea.ask(user, Method::POST, path, body);
    post("acme", "user/repos", json!({ "name": "web", "private": true, "default_branch": "main" }));
    gitea.ask("acme", Method::PUT, "repos/acme/web/collaborators/stranger", json!({ "permission": "read" }));
    let token = post("acme", "users/acme/tokens", json!({ "name": "offshoot", "scopes": ["write:repository"] }));
    service.write("keys/web.token", token["sha1"].as_str().unwrap());
    service.write("keys/web.hook", HOOK_SECRET);
    service.write("keys/web.key", "the-key");
    service.write("tokens", "the-token-of-the-team ana web");
    service.write(".offshoot/service/token", "the-token-of-the-team");
    service.shell("git init -q -b main repo; echo own > repo/file; for it in all team main; do mkdir $it; echo $it > $it/file; done");
    let path = |name| service.path(name).display().to_string();
    let [of_all, of_team, of_main] = ["all", "team", "main"].map(path);
    service.write(
        "keys/pipelines.toml",
        &format!(
            "[[pipeline]]\nname = 'web'\nrepository = 'http://{}/acme/web.git'\nprogram = 'ci.flow'\nforge = 'gitea'\npoll = '1h'\n\
             token_file = 'web.token'\nhook_secret_file = 'web.hook'\nsecrets = {{ key = 'file:web.key' }}\nallow = ['{of_main}']\n\
             branches = ['main']\non = ['push', 'pull_request', 'tag']",
            gitea.address
        ),
    );
    let allowed = [format!("--allow={of_all}"), format!("--allow=web={of_team}")];
    let options = ["--pipelines=keys/pipelines.toml", "--token-file=tokens"];
    service.start(&[&options[..], &["--isolate", &allowed[0], &allowed[1]]].concat());
    let config =
        json!({ "url": format!("{}/v1/hooks/web", service.url), "content_type": "json", "secret": HOOK_SECRET });
    post(
        "acme",
        "repos/acme/web/hooks",
        json!({ "type": "gitea", "active": true, "events": ["push", "pull_request"], "config": config }),
    );

    let push = |user, owner, target, place: &str| {
        service.write("repo/ci.flow", &PROGRAM.replace("PLACE", &format!("{place}/file")));
        gitea.push(&service, user, owner, target)
    };
    let printed =
        |commit: &str, name| service.text(&format!("/v1/runs/{}/stdout", gitea.await_end(commit, name, "success")));
    let is_refused = |commit: &str| {
        let run = gitea.await_end(commit, "web (pull request)", "failure");
        assert_contains(service.get(&format!("/v1/runs/{run}"))["message"].take(), "isolated");
    };
    let commit = push("acme", "acme", "main", &of_main);
    assert_eq!(printed(&commit, "web (main)"), "THE-KEY\nmain\n");
    gitea.await_end(&commit, "web (main) / check", "success");
    assert_eq!(printed(&push("acme", "acme", "refs/tags/v1", &of_main), "web (tag v1)"), "THE-KEY\nmain\n");
    service.write("repo/ci.flow", GIVING);
    let commit = gitea.push(&service, "acme", "acme", "main");
    let claims = &parts(&printed(&commit, "web (main)"))[1];
    assert!(claims["sub"] == "team:web:pipeline:web:push:refs/heads/main" && claims["commit"] == commit, "{claims}");
    post("stranger", "repos/acme/web/forks", json!({}));

    let commit = push("acme", "acme", "refs/heads/feature", &of_team);
    post("acme", "repos/acme/web/pulls", json!({ "title": "own", "head": "feature", "base": "main" }));
    assert_eq!(printed(&commit, "web (pull request)"), "NO KEY\nteam\n");
    is_refused(&push("acme", "acme", "feature", &of_main));

    let commit = push("stranger", "stranger", "main", ".");
    post("stranger", "repos/acme/web/pulls", json!({ "title": "fork", "head": "stranger:main", "base": "main" }));
    assert_eq!(printed(&commit, "web (pull request)"), "NO KEY\nown\n");
    for place in [&of_all, &of_team, &of_main] {
        is_refused(&push("stranger", "stranger", "main", place));
    }
    service.write("repo/ci.flow", GIVING);
    let run = gitea.await_end(&gitea.push(&service, "stranger", "stranger", "main"), "web (pull request)", "failure");
    assert_contains(service.get(&format!("/v1/runs/{run}"))["message"].take(), "none to a fork");
    // With AGit, a reader opens one without a fork.
    is_refused(&push("stranger", "acme", "refs/for/main/topic", &of_team));

    let run = gitea.await_end(&push("stranger", "stranger", "main", &of_team), "web (pull request)", "failure");
    service.kill();
    service.shell("sed -i /^allow/d keys/pipelines.toml");
    service.start(&options);
    service.order(&run, "resume", 200);
    let ended = eventually("its end", || {
        Some(service.get(&format!("/v1/runs/{run}"))).filter(|it| it["finished_at"].is_number())
    });
    assert_contains(ended["message"].clone(), "only at a service with --isolate");
}
