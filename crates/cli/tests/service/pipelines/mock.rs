//! A repository on the disk, and as much of GitHub's or GitLab's API as their documents give for it.

use crate::support::{Service, answer, eventually};
use reqwest::Method;
use reqwest::blocking::RequestBuilder;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

pub const TOKEN: &str = "the-token-of-the-forge";
pub const HOOK_SECRET: &str = "the-secret-of-the-hook";
pub const GIT: &str = "git -c user.name=test -c user.email=test@localhost";

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Flavour {
    #[default]
    GitHub,
    GitLab,
}

#[derive(Default)]
pub struct Forge {
    flavour: Flavour,
    pub is_down: bool,
    pub refusals: usize,
    /// While it is there, each request is counted in it, and waits.
    pub held: Option<usize>,
    /// It asks for a pause after this many more statuses.
    pub allowance: Option<usize>,
    paused_until: Option<Instant>,
    pub requests_in_pause: usize,
    /// It then sends each request on to another path.
    pub is_renamed: bool,
    /// By commit and name, oldest first.
    pub statuses: BTreeMap<(String, String), Vec<Value>>,
    pub pulls: BTreeMap<String, Value>,
}

impl Forge {
    /// With more lines for the answer's head.
    fn answer_at_door(&mut self, head: &[String], body: Value) -> (u16, String, Value) {
        let (path, is_post) = (head[0].split(' ').nth(1).unwrap(), head[0].starts_with("POST"));
        if self.paused_until.is_some_and(|end| Instant::now() < end) {
            self.requests_in_pause += 1;
            return (403, String::new(), json!({}));
        } else if self.is_renamed && !path.starts_with("/renamed") {
            return (301, format!("location: /renamed{path}\r\n"), json!({}));
        } else if is_post && self.allowance.take_if(|left| *left == 0).is_some() {
            self.paused_until = Some(Instant::now() + Duration::from_secs(2));
            return (403, "retry-after: 2\r\n".into(), json!({}));
        }
        self.allowance = self.allowance.map(|left| left - usize::from(is_post));
        let (code, json) = self.answer(&Vec::from_iter(head.iter().map(|line| line.replace(" /renamed", " "))), body);
        (code, String::new(), json)
    }

    fn answer(&mut self, head: &[String], body: Value) -> (u16, Value) {
        let has = |line: String| head.contains(&line);
        let (start, is_allowed, pulls) = match self.flavour {
            Flavour::GitHub => {
                let has_agent = head.iter().any(|line| line.starts_with("user-agent: "));
                ("/repos/acme/web/", has_agent && has(format!("authorization: Bearer {TOKEN}")), "pulls")
            }
            Flavour::GitLab => {
                ("/api/v4/projects/acme%2Fweb/", has(format!("private-token: {TOKEN}")), "merge_requests")
            }
        };
        let words = Vec::from_iter(head[0].split(' '));
        let code = match (words[0], words[1].strip_prefix(start).and_then(|rest| rest.split_once('/'))) {
            _ if self.is_down => 503,
            _ if !is_allowed => 401,
            ("GET", None) if words[1].starts_with(&format!("{start}{pulls}?state=open")) => {
                return (200, self.pulls.values().filter(|pull| pull["state"] != "closed").cloned().collect());
            }
            ("GET", Some((kind, number))) if kind == pulls && self.pulls.contains_key(number) => {
                return (200, self.pulls[number].clone());
            }
            ("POST", Some(("statuses", commit))) => self.add_status(commit, body),
            _ => 404,
        };
        self.refusals += usize::from(code == 503);
        (code, json!({}))
    }

    fn add_status(&mut self, commit: &str, body: Value) -> u16 {
        let text = |field: &str| body[field].as_str().unwrap_or_default();
        let name = text(if self.flavour == Flavour::GitHub { "context" } else { "name" });
        let (earlier, state) = (self.statuses.entry((commit.into(), name.into())).or_default(), text("state"));
        let last = earlier.last().and_then(|status| status["state"].as_str());
        let description = text("description");
        match self.flavour {
            Flavour::GitHub if !["error", "failure", "pending", "success"].contains(&state) => return 422,
            Flavour::GitHub if description.chars().count() > 140 || description.chars().any(|it| it.len_utf8() > 3) => {
                return 422;
            }
            Flavour::GitLab if !["pending", "running", "success", "failed", "canceled"].contains(&state) => return 400,
            Flavour::GitLab
                if matches!((last, state), (Some("pending" | "running"), "pending") | (Some("running"), "running")) =>
            {
                return 400;
            }
            _ => earlier.push(body.clone()),
        }
        201
    }
}

fn converse(stream: TcpStream, forge: &Mutex<Forge>) -> Option<()> {
    let mut stream = BufReader::new(stream);
    let head = Vec::from_iter(stream.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let body = length.map_or(Some(Value::Null), |length| serde_json::from_reader(stream.by_ref().take(length)).ok())?;
    forge.lock().unwrap().held.iter_mut().for_each(|held| *held += 1);
    eventually("leave to answer", || forge.lock().unwrap().held.is_none().then_some(()));
    let (code, more, json) = head.first().map(|_| forge.lock().unwrap().answer_at_door(&head, body))?;
    write!(stream.get_mut(), "HTTP/1.1 {code} Whatever\r\n{more}connection: close\r\n\r\n{json}").ok()
}

/// Its service has the repository in `repo`, and the pipeline `web` in `pipelines.toml`.
pub struct Team {
    pub service: Service,
    forge: Arc<Mutex<Forge>>,
    api_url: String,
}

impl Team {
    /// The service isn't started.
    pub fn new(flavour: Flavour, program: &str, settings: &str) -> Self {
        let (listener, forge) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(Forge { flavour, ..Forge::default() })));
        let path = if flavour == Flavour::GitHub { "repos/acme/web" } else { "api/v4/projects/acme%2Fweb" };
        let (api_url, served) = (format!("http://{}/{path}", listener.local_addr().unwrap()), forge.clone());
        std::thread::spawn(move || listener.incoming().flatten().for_each(|stream| _ = converse(stream, &served)));
        let team = Self { service: Service::stopped(), forge, api_url };
        team.service.write("web.token", &format!("{TOKEN}\r\n"));
        team.service.write("web.hook", &format!("{HOOK_SECRET}\n"));
        team.service.write("web.key", "the-key-of-the-team\n");
        team.service.write(".offshoot/service/token", "the-long-token-of-ana ana web\n");
        team.service.shell("git init -q -b main repo");
        team.commit("main", &[(".ci/ci.flow", program)]);
        team.configure(settings);
        team
    }

    pub fn configure(&self, settings: &str) {
        let forge = if self.forge().flavour == Flavour::GitHub { "github" } else { "gitlab" };
        let text = format!(
            "[[pipeline]]\nname = 'web'\nrepository = 'repo'\nprogram = '.ci/ci.flow'\nforge = '{forge}'\napi_url = '{}'\n\
             token_file = 'web.token'\nhook_secret_file = 'web.hook'\n{settings}\nparameters = {{ gate = '{}' }}",
            self.api_url,
            self.service.path("a").display()
        );
        self.service.write("pipelines.new", &text);
        std::fs::rename(self.service.path("pipelines.new"), self.service.path("pipelines.toml")).unwrap();
    }

    pub fn start(&mut self, options: &[&str]) {
        self.service.start(&[&["--pipelines=pipelines.toml"], options].concat());
    }

    pub fn forge(&self) -> MutexGuard<'_, Forge> {
        self.forge.lock().unwrap()
    }

    /// Moves a branch or a whole ref to a new commit, on its last one or else on main's.
    pub fn commit(&self, name: &str, files: &[(&str, &str)]) -> String {
        let name = if name.starts_with("refs/") { name.into() } else { format!("refs/heads/{name}") };
        self.service.write("ref", &name);
        self.service.shell(
            r#"cd repo; parent=$(git rev-parse -q --verify "$(cat ../ref)" || git rev-parse -q --verify refs/heads/main || :)
            echo $parent > ../parent; [ -z "$parent" ] || git read-tree --reset -u $parent"#,
        );
        files.iter().for_each(|(path, text)| self.service.write(&format!("repo/{path}"), text));
        let script = format!(
            r#"cd repo; git add -A; parent=$(cat ../parent)
            commit=$({GIT} commit-tree -F ../ref ${{parent:+-p $parent}} $(git write-tree))
            git update-ref "$(cat ../ref)" $commit; printf $commit"#
        );
        self.service.shell(&script)
    }

    pub fn signed(&self, service: &Service, body: &Value, secret: &str) -> RequestBuilder {
        let request = service.anonymous(Method::POST, "/v1/hooks/web").json(body);
        if self.forge().flavour == Flavour::GitLab {
            return request.header("x-gitlab-token", secret);
        }
        self.service.write("body", &body.to_string());
        let digest = self.service.shell(&format!("openssl dgst -sha256 -r -hmac {secret} body"));
        request.header("x-hub-signature-256", format!("sha256={}", &digest[..64]))
    }

    /// Gives the run's id.
    pub fn hook(&self, body: &Value) -> Option<String> {
        eventually("the hook to be dealt with", || {
            let response = self.signed(&self.service, body, HOOK_SECRET).send().unwrap();
            let (code, answer) = (response.status().as_u16(), response.json::<Value>().unwrap());
            assert!((200..=202).contains(&code), "{answer}");
            (code != 202).then(|| answer["run"].as_str().map(String::from))
        })
    }

    /// Gives the commit and its run.
    pub fn push(&self, name: &str, files: &[(&str, &str)]) -> (String, String) {
        let commit = self.commit(name, files);
        let run = self.hook(&push_hook(name, &commit)).unwrap();
        (commit, run)
    }

    /// From a branch that is called `main`. Gives the commit and the hook, which isn't sent.
    pub fn open_pull_request(&self, number: u64, is_fork: bool, files: &[(&str, &str)]) -> (String, Value) {
        let (flavour, source) = (self.forge().flavour, if is_fork { 2 } else { 1 });
        // A poll can't ask before there is an answer.
        let mut forge = self.forge();
        let kind = if flavour == Flavour::GitHub { "pull" } else { "merge-requests" };
        let commit = self.commit(&format!("refs/{kind}/{number}/head"), files);
        let (mut described, hook);
        if flavour == Flavour::GitHub {
            let head = json!({ "ref": "main", "sha": commit, "repo": { "id": source, "clone_url": "/nowhere" } });
            described = json!({ "number": number, "state": "open", "head": head, "base": { "ref": "main", "repo": { "id": 1 } } });
            hook = json!({ "action": "opened", "number": number, "pull_request": described });
        } else {
            described = json!({ "id": 99, "iid": number, "state": "opened", "source_branch": "main", "target_branch": "main",
                "source_project_id": source, "target_project_id": 1, "last_commit": { "id": commit } });
            hook = json!({ "object_kind": "merge_request", "object_attributes": described });
            described["sha"] = described["last_commit"].take()["id"].take();
        }
        forge.pulls.insert(number.to_string(), described);
        (commit, hook)
    }

    pub fn runs(&self, commit: &str) -> Vec<Value> {
        let request = self.service.request(Method::GET, &format!("/v1/runs?label=pipeline=web&label=commit={commit}"));
        answer(request, 200)["runs"].as_array().unwrap().clone()
    }

    /// What it printed.
    pub fn expect_success(&self, run: &str) -> String {
        self.service.expect(run, "succeeded");
        self.service.text(&format!("/v1/runs/{run}/stdout"))
    }

    pub fn await_status(&self, commit: &str, name: &str, state: &str) -> Value {
        let last = || self.forge().statuses.get(&(commit.into(), name.into()))?.last().cloned();
        eventually(&format!("`{name}` to be {state}"), || last().filter(|status| status["state"] == state))
    }
}

pub fn push_hook(name: &str, commit: &str) -> Value {
    let name = if name.starts_with("refs/") { name.into() } else { format!("refs/heads/{name}") };
    json!({ "ref": name, "before": "0".repeat(40), "after": commit, "repository": { "clone_url": "/nowhere" } })
}
