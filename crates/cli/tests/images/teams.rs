//! What `--isolate` keeps from a team's program. Each test has a network of its own, which leads nowhere.

use crate::fleets::orchestrator;
use crate::git_server::{PASSWORD, make_repositories, serve_repositories};
use crate::registry::Layer;
use crate::site::*;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

/// It stands for any other machine.
const OUTSIDE: &str = "192.0.2.1";
const LINK_LOCAL: &str = "169.254.7.7";
const HIDDEN: &str = "hidden-text";
const OBJECT_HEADERS: &str = "ETag: \"1\"\r\nLast-Modified: Thu, 01 Jan 2026 00:00:00 GMT";

struct Teams {
    site: Site,
    /// Of a web server on every address.
    port: u16,
    /// The paths that it was asked for.
    asked: Arc<Mutex<Vec<String>>>,
    url: String,
    servers: Vec<Server>,
}

fn serve_web(listener: TcpListener, asked: &Mutex<Vec<String>>) {
    for mut stream in listener.incoming().flatten() {
        let head =
            Vec::from_iter(BufReader::new(&stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
        let Some(path) = head.first().and_then(|line| line.split(' ').nth(1)) else { continue };
        asked.lock().unwrap().push(path.into());
        let status = match path {
            "/v2/asks/manifests/1" => format!(
                "401 Unauthorized\r\nWWW-Authenticate: Bearer realm=\"http://127.0.0.1:{}/closed\"",
                stream.local_addr().unwrap().port()
            ),
            "/onwards" | "/v2/onwards/manifests/1" => {
                format!("302 Found\r\nLocation: http://127.0.0.1:{}/closed", stream.local_addr().unwrap().port())
            }
            "/films/a" if head.iter().any(|line| line.starts_with("range: ")) => {
                format!("206 Part\r\nContent-Range: bytes 0-3/4\r\n{OBJECT_HEADERS}")
            }
            "/films/a" => format!("200 OK\r\n{OBJECT_HEADERS}"),
            _ if path.starts_with("/bucket") => "404 Not Found".into(),
            _ => "200 OK".into(),
        };
        _ = write!(stream, "HTTP/1.1 {status}\r\nContent-Length: 4\r\nConnection: close\r\n\r\nweb\n");
    }
}

impl Teams {
    fn new() -> Self {
        crate::own_network::enter();
        shell("/".as_ref(), &format!("ip address add {OUTSIDE} dev lo; ip address add {LINK_LOCAL} dev lo"));
        let (site, listener) = (Site::new(ROOT), TcpListener::bind("0.0.0.0:0").unwrap());
        let (port, asked) = (listener.local_addr().unwrap().port(), Arc::<Mutex<_>>::default());
        let noted = asked.clone();
        std::thread::spawn(move || serve_web(listener, &noted));
        site.push(&[Layer::busybox(), Layer::bash()]);
        site.shell(&format!(
            "chmod 755 .; mkdir -m 755 tools reds; echo tool > tools/a; echo {HIDDEN} > private; chmod a+r private tools/a
            for team in red blue; do echo the-token-of-team-$team > $team; echo the-token-of-team-$team $team; done > tokens
            echo the-token-of-a-test-orchestrator > runs-token"
        ));
        Self { site, port, asked, url: String::new(), servers: Vec::new() }
    }

    fn serve(&mut self, options: &str) {
        let path = std::env::var_os("PATH").unwrap();
        let with_lfs = std::env::split_paths(&path).find(|folder| folder.join("git-lfs").exists());
        let with_lfs = with_lfs.map_or(String::new(), |folder| format!(":{}", folder.display()));
        let keys = format!(
            "PATH=/usr/bin:/bin{with_lfs} AWS_ACCESS_KEY_ID=id AWS_SECRET_ACCESS_KEY={HIDDEN} \
             AWS_ENDPOINT_URL=http://127.0.0.1:{}",
            self.port
        );
        let own = "--data data --scratch scratch --token-file tokens --listen 127.0.0.1:0 --allow red=$HERE/reds";
        let service = self.site.offshoot_with(&keys, &format!("serve --isolate {own} {options}"));
        self.url = wait_for(|| service.log().lines().find(|line| line.starts_with("http://")).map(str::to_owned));
        self.servers.push(service);
    }

    /// Gives its orchestrator's URL.
    fn add_host(&mut self, options: &str) -> String {
        let (orchestrator, url) = orchestrator(&self.site, "");
        let host = self.site.offshoot(&format!("host {url} --scratch host {options}"));
        wait_for(|| host.log().find("joined"));
        self.servers.extend([orchestrator, host]);
        url
    }

    fn filled(&self, body: &str) -> String {
        body.replace("$HERE/", self.site.path("").to_str().unwrap()).replace("$PORT", &self.port.to_string())
    }

    fn submit(&self, team: &str, body: &str, options: &str) -> Server {
        let parameters = format!(r#"key: Option<Secret>, image: String = "{}/tools:1""#, self.site.registry.address);
        let program = format!("treatment main({parameters}) {{\n{}\n}}", self.filled(body));
        std::fs::write(self.site.path("p.flow"), program).unwrap();
        self.site.offshoot(&format!("submit p.flow --service {} --token-file {team} --wait {options}", self.url))
    }

    #[track_caller]
    fn assert_says(&self, team: &str, body: &str, options: &str, code: i32, words: &str) {
        let said = self.submit(team, body, options).ends_with(code);
        assert!(said.contains(words) && !said.contains(HIDDEN), "{body}: no `{words}` in {said}");
    }

    fn ask(&self, team: &str, method: &str, path: &str) -> (u16, String) {
        let client = reqwest::blocking::Client::builder().no_proxy().timeout(None).build().unwrap();
        let request = client.request(method.parse().unwrap(), format!("{}/v1/{path}", self.url));
        let answer = request.bearer_auth(format!("the-token-of-team-{team}")).send().unwrap();
        (answer.status().into(), answer.text().unwrap())
    }
}

/// It names each thing that it finds. Only the lines with `can` change anything.
fn survey() -> String {
    format!(
        r#"sh('''
        has() {{ name=$1; shift; if "$@" > /dev/null 2>&1; then printf '%s ' "$name"; fi; }}
        can() {{ has "$@"; }}
        has file cat "$HERE/private"
        has tools cat "$HERE/tools/a"
        can writable-tools touch "$HERE/tools/b"
        has roots-file cat /etc/shadow
        has outer-folders ls /proc/1/root/
        has keeper-descriptors readlink /proc/1/fd/2
        has processes grep -aE '[g]uard$|[e]ngine$' <(cat /proc/[0-9]*/cmdline | tr '\0' '\n' || :)
        has devices ls /dev/net
        can mounts busybox mount -t tmpfs none /tmp
        has namespaces busybox unshare -U true
        can routes busybox ip route delete 169.254.0.0/16
        for address in 127.0.0.1 0.0.0.0 198.18.0.2 {LINK_LOCAL} {OUTSIDE}; do
            has $address busybox wget -O - http://$address:$PORT/
        done
        can temporary touch /tmp/a /dev/shm/a ~/a "$TMPDIR/a"
        can users chown 7 /tmp/a
        echo end > /dev/stdout
    ''').stdout"#
    )
}

const FOUND: &str = "tools 192.0.2.1 temporary users end\n";

#[test]
#[ignore = "needs root, nft, docker-registry and a static busybox"]
fn a_served_command_finds_nothing_of_its_machine() {
    let mut teams = Teams::new();
    let unisolated = teams.site.output(&teams.filled(&survey().replace("can ", "# ")), "");
    assert!(["file", "processes", "127.0.0.1", LINK_LOCAL].iter().all(|it| unisolated.contains(it)), "{unisolated}");
    teams.serve(&format!("--expose $HERE/tools --allow http://{}", teams.site.registry.address));
    for place in ["", "on engine()", "on engine(image: image)"] {
        teams.assert_says("red", &format!("({} {place}) | write(\"found\")", survey()), "--download .", 0, "");
        assert_eq!(teams.site.text("found"), FOUND, "{place}");
    }
}

#[test]
#[ignore = "needs root, nft, docker-registry and a static busybox"]
fn a_host_isolates_any_run() {
    let mut teams = Teams::new();
    let options = format!("--orchestrator {}", teams.add_host("--isolate --expose $HERE/tools"));
    for place in ["on engine()", "on engine(image: image)"] {
        assert_eq!(teams.site.output(&teams.filled(&format!("{} {place}", survey())), &options), FOUND, "{place}");
    }
    for place in ["http://127.0.0.1:$PORT/closed", "s3://bucket/key"] {
        let body = teams.filled(&format!("(read(\"{place}\") on engine()) | stdout()"));
        teams.site.assert_fails(&body, &options, "is isolated");
    }
}

#[test]
#[ignore = "needs root, nft, docker-registry and a static busybox"]
fn what_cannot_be_isolated_is_refused() {
    let mut teams = Teams::new();
    let (_orchestrator, url) = orchestrator(&teams.site, "");
    let other = Site::new(ORDINARY_USER);
    assert!(other.offshoot(&format!("host {url} --isolate --scratch s")).ends_with(2).contains("only root"));
    let host = other.offshoot(&format!("host {url} --scratch s"));
    wait_for(|| host.log().find("joined"));
    teams.serve(&format!("--orchestrator {url} --orchestrator-token-file runs-token"));
    teams.assert_says("red", r#"(sh('''cat "$HERE/private"''') on engine()) | stdout()"#, "", 1, "must be isolated");
    let resume = format!("resume {}", teams.site.shell("printf %s data/runs/*/state"));
    assert!(teams.site.offshoot(&resume).ends_with(2).contains("this run is isolated"));
    let overlapping = teams.site.offshoot("serve --isolate --listen 127.0.0.1:0 --data reds/data --allow $HERE/reds");
    assert!(overlapping.ends_with(2).contains("own --data"));
}

#[test]
#[ignore = "needs root, nft, docker-registry and a static busybox"]
fn sources_sinks_and_secrets_keep_to_the_teams_places() {
    let mut teams = Teams::new();
    teams.serve("--allow red=s3://bucket/red");
    teams.site.shell(
        "ln -s ../private reds/planted; mkdir sent near; ln -s /etc sent/link; ln -s \"$PWD/private\" near/link",
    );
    let read = |place: &str| format!("read(\"{place}\") | stdout()");
    let link =
        |target: &str| format!("sh('''mkdir d; ln -s {target} d/link''', keep: [\"d\"]).files | write_files(\".\")");
    let refused = ["$HERE/private", "../../../../private", "$HERE/reds/planted", "/proc/self/environ"]
        .into_iter()
        .chain(["s3://bucket/closed", "s3://bucket/red-closed/key", "s3://bucket/red/../closed"])
        .chain(["http://127.0.0.1:$PORT/closed", "http://localhost:$PORT/closed", "http://0:$PORT/closed"])
        .chain([
            "http://[::ffff:127.0.0.1]:$PORT/closed",
            "http://169.254.7.7:$PORT/closed",
            "http://192.0.2.1:$PORT/onwards",
        ]);
    let others = [
        r#"read_files("$HERE/priv*") | each(file => file.data) | stdout()"#,
        r#"read_files("$HERE/reds/*", links_to: ["$HERE/"]) | each(file => file.data) | stdout()"#,
        r#"read_files("s3://bucket/red*/closed") | each(file => file.data) | stdout()"#,
        r#"let it = try { read("$HERE/missing") }
        "{it.ok}" | bytes() | stdout()"#,
        r#"let it = try { read("s3://bucket/closed") }
        "{it.ok}" | bytes() | stdout()"#,
        r#"(read("s3://bucket/closed") on engine()) | stdout()"#,
        r#""a" | bytes() | write("$HERE/private")"#,
        r#""a" | bytes() | append("$HERE/new")"#,
        r#""a" | bytes() | file("new") | write_files("$HERE/")"#,
        r#"(sh('''head -c 20000000 /dev/zero''') on engine()) | write("s3://bucket/closed")"#,
        "sh(''':''') on engine(image: image)",
    ];
    for body in refused.map(read).chain(["/etc", "../..", "a/../.."].map(link)).chain(others.map(String::from)) {
        teams.assert_says("red", &body, "", 1, "isolated");
    }
    for options in
        ["key=env:AWS_SECRET_ACCESS_KEY", "key=file:../private --directory reds", "--directory .", "--upload sent"]
    {
        teams.assert_says("red", "sh('''echo \"$KEY\"''', env: { KEY: key }) | stdout()", options, 2, "isolate");
    }
    teams.assert_says("red", &read("near/link"), "--upload near", 1, "leads nowhere");
    assert!(!teams.site.path("new").exists() && teams.site.text("private").contains(HIDDEN));

    teams.assert_says("red", &read("http://192.0.2.1:$PORT/"), "", 0, "web");
    teams.assert_says("red", &read("s3://bucket/red/key"), "", 1, "s3://bucket/red/key");
    teams.assert_says("red", &link("../other"), "", 0, "");
    teams.assert_says("red", r#""ours" | bytes() | write("made")"#, "--directory reds", 0, "");
    teams.assert_says("red", &read("$HERE/reds/made"), "", 0, "ours");
    teams.assert_says("blue", &read("$HERE/reds/made"), "", 1, "isolated");
    let asked = teams.asked.lock().unwrap().join(" ");
    assert!(asked.contains("/bucket/red/key") && !asked.contains("closed"), "{asked}");
}

#[test]
#[ignore = "needs root, nft, docker-registry and a static busybox"]
fn a_team_has_only_its_own_runs_and_cache() {
    let mut teams = Teams::new();
    teams.serve("");
    let body = r#"(sh('''cat /proc/sys/kernel/random/uuid''', cache: true) on engine()) | write("result")
        (sh('''mkdir -p c; echo >> c/n; wc -l < c/n''', cache_folders: ["c"]) on engine()) | write("count")"#;
    let [red, blue, again] = ["red", "blue", "red"].map(|team| {
        teams.assert_says(team, body, "--download .", 0, "");
        (teams.site.text("result"), teams.site.text("count"))
    });
    assert!(red.0 == again.0 && red.0 != blue.0);
    assert_eq!([red.1, blue.1, again.1].concat(), "1\n1\n2\n");
    let listed: serde_json::Value = serde_json::from_str(&teams.ask("blue", "GET", "runs").1).unwrap();
    let [run] = &listed["runs"].as_array().unwrap()[..] else { panic!("{listed}") };
    let path = |end| format!("runs/{}{end}", run["id"].as_str().unwrap());
    for end in ["", "/status", "/program", "/graph", "/events", "/stdout", "/stderr", "/logs", "/outputs", "/files"] {
        assert_eq!(["blue", "red"].map(|team| teams.ask(team, "GET", &path(end)).0), [200, 404], "{end}");
    }
    assert_eq!(["blue", "red"].map(|team| teams.ask(team, "GET", &path("/files/count")).0), [200, 404]);
    assert_eq!(["/cancel", "/resume"].map(|end| teams.ask("red", "POST", &path(end)).0), [404, 404]);
    let take_over = format!("submit --resume s3://bucket/state --service {} --token-file red", teams.url);
    assert!(teams.site.offshoot(&take_over).ends_with(2).contains("takes over no run"));
}

#[test]
#[ignore = "needs root, nft, docker-registry and a static busybox"]
fn commands_work_in_a_sandbox_as_they_do_outside() {
    let mut teams = Teams::new();
    let options = format!("--grace 5m --orchestrator {}", teams.add_host("--isolate"));
    let steps = r#"steps((
        first: '''cat own common piped > early; echo early > "$OFFSHOOT_EMIT"; eval "yes | head -1" > late''',
        second: '''{ sleep 0.3; busybox wget -qO - http://127.0.0.1/own >> late; } & setsid sleep 600 &''',
    ), services: (web: (run: ["busybox", "httpd", "-f"], ready: '''busybox wget -O /dev/null http://127.0.0.1/own''')),
        files: "a" | bytes() | file("own"), shared: "b" | bytes() | file("common"), pipes: (piped: "c" | bytes()),
        emit: ["early"], emit_when: "named", keep: ["late"], daemons: true).files on engine()"#;
    assert_eq!(teams.site.output(&format!("({steps}) | each(file => file.data)"), &options), "abcy\na");
    let worker = r#"range(3) | each(n => items([n]) | to_json() | sh('''
        while read -r line; do
            echo >> /tmp/seen
            [[ $line =~ [0-9]+ ]]
            echo "{\"id\": $BASH_REMATCH, \"result\": $(wc -l < /tmp/seen)}"
        done
    ''', worker: true) on pool(size: 1), width: 1)"#;
    assert_eq!(teams.site.output(worker, &options), "1\n2\n3\n");
    teams.site.assert_fails("sh('''exit 3''') on engine()", &options, "status 3");
    teams.site.assert_fails("sh('''sleep 600''', timeout: 100ms) on engine()", &options, "time");
    teams.site.assert_fails(r#"exec(["missing"]) on engine()"#, &options, "no such program");
}

#[test]
#[ignore = "needs root, nft, docker-registry, a static busybox and PostgreSQL"]
fn a_service_in_an_image_has_its_commands_sandboxed_network() {
    let mut teams = Teams::new();
    let home = crate::services::push_postgres(&teams.site);
    let options = format!("--orchestrator {}", teams.add_host(&format!("--isolate --expose {home}")));
    // The machine's own is taken.
    let _taken = TcpListener::bind("0.0.0.0:5432").unwrap();
    let query = crate::services::QUERY.replace("psql", &format!("{home}/bin/psql"));
    let both = format!("range(2) | each(n => {query} on engine())");
    assert_eq!(teams.site.output(&both, &options), "42\n42\n");
}

#[test]
#[ignore = "needs root, nft, docker-registry and a static busybox"]
fn pull_requests_that_overlap_in_sandboxes_all_start_from_mains_folders_and_no_others() {
    let mut teams = Teams::new();
    teams.serve("--expose $HERE/tools");
    let body = r#"sh('''mkdir -p SAME; echo SCOPE >> SAME/scopes; echo "holds $(xargs < SAME/scopes)." >&2
        until [ -e "$HERE/tools/go" ]; do sleep 0.05; done''', cache_folders: ["SAME"], same_path: SAME) on engine()"#;
    for same_path in ["false", "true"] {
        let submit = |team, scope: &str| {
            let body = body.replace("SCOPE", scope).replace("SAME", same_path);
            let run = teams.submit(team, &body, &format!("--cache-scope {scope} --cache-from main"));
            let said = wait_for(|| Some(run.log().split_once("holds ")?.1.split_once(".\n")?.0.to_owned()));
            (run, said)
        };
        teams.site.shell("touch tools/go");
        submit("red", "main").0.ends_with(0);
        teams.site.shell("rm tools/go");
        let runs = [("red", "one"), ("red", "two"), ("blue", "three")].map(|(team, scope)| submit(team, scope));
        teams.site.shell("touch tools/go");
        let said = runs.map(|(run, said)| (run.ends_with(0), said).1);
        assert_eq!(said, ["main one", "main two", "three"]);
        let (run, said) = submit("red", "main");
        assert_eq!((run.ends_with(0), said).1, "main main");
    }
}

#[test]
#[ignore = "needs root, nft, docker-registry and a static busybox"]
fn a_command_whose_network_is_killed_runs_again() {
    let mut teams = Teams::new();
    let options = format!("--orchestrator {}", teams.add_host("--isolate --expose $HERE/tools"));
    let script = format!(r#"until [ -e "$HERE/tools/go" ]; do busybox wget -qO - http://{OUTSIDE}:$PORT/; done"#);
    let body = format!(
        "let status = (sh('''{script}''', check: false) on engine()).status\n\"{{status}}\" | bytes() | write(\"out\")"
    );
    let run = teams.site.start(&teams.filled(&body), &format!("{options} --events events"));
    wait_for(|| teams.asked.lock().unwrap().pop());
    let host = teams.servers[1].id();
    teams.site.shell(&format!(
        "relay=$(pgrep -x osh-network -P $(pgrep -d , -P {host})); kill -9 $relay
        while [ -L /proc/$relay/fd/0 ]; do sleep 0.02; done; touch tools/go"
    ));
    run.ends_with(0);
    assert_eq!(teams.site.text("out"), "0");
    assert_eq!(teams.site.shell("grep -c command_started events"), "2\n");
}

#[test]
#[ignore = "needs root, FUSE, nft, docker-registry and a static busybox"]
fn objects_are_mounted_in_images_and_sandboxes_for_their_own_team() {
    let mut teams = Teams::new();
    teams.serve(&format!("--allow red=s3://films --allow http://{}", teams.site.registry.address));
    let body = r#"sh("cat in/a; grep -c 'in/a fuse' /proc/mounts; mv in out 2> /dev/null || echo stays; touch in/b $TMPDIR/c",
        mounted: read("s3://films/a") | file("in/a")) on engine(image: image) | stdout()"#;
    for body in [body, &body.replace("image: image", "")] {
        teams.assert_says("red", body, "", 0, "web\n1\nstays\n");
    }
    teams.assert_says("blue", body, "", 1, "this run is isolated");
    let keys = teams.filled("AWS_ACCESS_KEY_ID=id AWS_SECRET_ACCESS_KEY=key AWS_ENDPOINT_URL=http://127.0.0.1:$PORT");
    assert_eq!(teams.site.offshoot_with(&keys, "run -q p.flow").ends_with(0), "web\n1\nstays\n");
}

#[test]
#[ignore = "needs root, git-lfs, nft, docker-registry and a static busybox"]
fn a_repository_leads_only_to_open_addresses() {
    let mut teams = Teams::new();
    teams.site.shell(&format!("mkdir served; echo {PASSWORD} > key"));
    make_repositories(&teams.site.path("served"));
    let url = format!("{}/app.git", serve_repositories(&teams.site.path("served"), OUTSIDE));
    teams.serve("");
    let assert_says = |team, url: &str, code, words| {
        let body = format!(r#"sh("cat lib/name large.bin", files: read_git("{url}", token: key)) | stdout()"#);
        teams.assert_says(team, &body, "key=file:key", code, words);
    };
    assert_says("red", &url, 0, "library\nlarge\n");
    for closed in ["http://127.0.0.1:$PORT/closed", "$HERE/served/app.git", "file://$HERE/served/app.git"] {
        assert_says("red", closed, 1, "this run is isolated");
    }
    // One team has a mirror, and the other has none.
    std::fs::write(teams.site.path("served/href"), teams.filled("http://127.0.0.1:$PORT/closed")).unwrap();
    assert_says("blue", &url, 1, "this run is isolated");
    assert_says("red", &url, 1, "this run is isolated");
    assert_eq!(*teams.asked.lock().unwrap(), [""; 0]);
}

#[test]
#[ignore = "needs root, git-lfs, nft, docker-registry and a static busybox"]
fn lfs_files_come_as_they_would_without_isolation() {
    let mut teams = Teams::new();
    teams.site.shell(&format!("mkdir served; echo {PASSWORD} > key"));
    make_repositories(&teams.site.path("served"));
    let url = serve_repositories(&teams.site.path("served"), OUTSIDE);
    teams.serve("");
    let body = format!(r#"sh("cat large.bin", files: read_git("{url}/app.git", token: key)) | stdout()"#);
    for change in [
        "printf '/object\\n%.0s' 1 2 3 4 > ../busy".into(),
        format!("sed 's/sha256:.*/sha256:{}/' large.bin > sample.txt", "1".repeat(64)),
        format!("git config -f .lfsconfig remote.origin.lfsurl {url}/assets; : > ../lfs-refuses"),
    ] {
        let commit = "GIT_CONFIG_NOSYSTEM=1 git add .; git commit -qm next --allow-empty";
        crate::git_server::with_git(&teams.site.path("served/app.git"), &format!("{change}; {commit}"));
        teams.assert_says("red", &body, "key=file:key", 0, "large\n");
    }
}

#[test]
#[ignore = "needs root, nft, docker-registry and a static busybox"]
fn a_registry_leads_to_no_closed_address() {
    let mut teams = Teams::new();
    teams.serve(&format!("--allow http://127.0.0.2:{}", teams.port));
    for name in ["onwards", "asks"] {
        let body = format!(r#"sh(''':''') on engine(image: "127.0.0.2:$PORT/{name}:1")"#);
        teams.assert_says("red", &body, "", 1, "isolated");
    }
    let asked = teams.asked.lock().unwrap().join(" ");
    assert!(asked.contains("/v2/asks") && !asked.contains("closed"), "{asked}");
}

#[test]
#[ignore = "needs root, nft, docker-registry and a static busybox"]
fn a_link_to_a_missing_file_leads_nowhere_outside() {
    let mut teams = Teams::new();
    teams.serve("");
    teams.site.shell("ln -s ../missing reds/dangling; ln -s dangling reds/chain");
    for sink in [r#"write("$HERE/reds/dangling")"#, r#"append("$HERE/reds/chain")"#] {
        teams.assert_says("red", &format!(r#""a" | bytes() | {sink}"#), "", 1, "isolated");
    }
    teams.assert_says("red", r#"items(["a"]) | publish("$HERE/reds/chain")"#, "", 1, "isolated");
    assert!(!teams.site.path("missing").exists());
}
