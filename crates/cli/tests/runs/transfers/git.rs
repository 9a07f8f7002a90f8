//! `read_git`, on real repositories.

use crate::git_server::{PASSWORD, make_repositories, serve_repositories, with_git};
use crate::support::*;

const PROGRAM: &str = r#"treatment main(url: String, revision: String = "HEAD", token: Option<Secret>) {
    sh('''find . ! -type d -printf '%p %m\n' | sort; cat version lib/name''', files: read_git(url, revision, token: token)) | stdout()
}"#;
const LISTED: &str = "./.gitmodules 644\n./lib/name 644\n./link 777\n./run 755\n./version 644\n";

/// The repository still answers, but only a mirror has this file.
const LOSE_CONTENT: &str = r"cd lib.git; mv $(git rev-parse HEAD~:name | sed 's,..,.git/objects/&/,') ../lost";

fn repositories() -> Folder {
    let folder = Folder::new();
    make_repositories(folder.root());
    folder
}

fn run_command(folder: &Folder) -> std::process::Command {
    let mut command = folder.command(&crate::places::binary());
    command.args(["run", "p.flow", "-q", "--no-cache"]);
    command
}

fn mirrors(folder: &Folder) -> String {
    with_git(folder.root(), "ls -d scratch/osb1-*/mirror-* | wc -l")
}

#[test]
fn branches_tags_and_commits_come_with_their_submodules() {
    let folder = repositories();
    let first = with_git(&folder.path("app.git"), "git rev-parse v1^{}");
    for (revision, version) in [("HEAD", 2), ("main", 2), ("v1", 1), ("pull/7/head", 1), (first.trim(), 1)] {
        let ended = folder.run(PROGRAM, &format!("url=app.git revision={revision} --no-cache"));
        assert_eq!(ended.text(), format!("{LISTED}{version}\nlibrary\n"));
    }
}

#[test]
fn an_annotated_tags_id_gives_its_commit_also_from_the_mirror() {
    let folder = repositories();
    let tag = with_git(&folder.path("app.git"), "git rev-parse v1");
    let words = format!("url=app.git revision={} --scratch scratch --cache cache", tag.trim());
    for change in [":", LOSE_CONTENT] {
        with_git(folder.root(), change);
        assert_eq!(folder.run(PROGRAM, &words).text(), format!("{LISTED}1\nlibrary\n"), "{change}");
    }
}

#[test]
fn a_server_of_protocol_0_gives_commits_that_are_behind_its_tips() {
    let folder = repositories();
    let script = "git checkout -q --detach; for n in 3 4; do echo $n > version; git commit -qm $n version; done
        git update-ref refs/pull/7/head HEAD; git rev-parse HEAD~; git checkout -q main";
    let in_no_branch = with_git(&folder.path("app.git"), script);
    folder.write("settings", "[protocol]\nversion = 0\n");
    folder.write("p.flow", PROGRAM);
    let read = |revision: &str| {
        let mut run = folder.command(&crate::places::binary());
        run.args(["run", "p.flow", "-q", "url=app.git", "--scratch", "scratch", "--cache", "cache"]);
        run.arg(format!("revision={revision}")).env("GIT_CONFIG_GLOBAL", folder.path("settings")).output().unwrap()
    };
    for (revision, version) in [("main", 2), ("v1", 1), (in_no_branch.trim(), 3)] {
        let output = read(revision);
        assert_eq!(output.stdout, format!("{LISTED}{version}\nlibrary\n").as_bytes(), "{output:?}");
    }
    let missing = read(&"1".repeat(40));
    assert_eq!(missing.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&missing.stderr).contains("none of its refs leads to `111"), "{missing:?}");
}

#[test]
fn a_wrong_id_costs_no_fetch_of_history() {
    let folder = repositories();
    let words = format!("url=app.git revision={} --scratch scratch --cache cache", "1".repeat(40));
    folder.start(PROGRAM, &words).ends("failed").assert_says("can't read the repository");
    assert_eq!(with_git(folder.root(), "find scratch/osb1-*/mirror-*/objects -type f"), "");
}

#[test]
fn a_branch_that_moves_is_one_commit_for_every_call_and_after_resume() {
    let folder = repositories();
    let body = r#"let first = sh("cat version; hold first", files: read_git("app.git", "main"))
        let second = sh("cat version", files: read_git("app.git", if first.status == 0 { "main" } else { "none" }))
        concat(first.stdout, second.stdout) | write("out")"#;
    let mut run = folder.start_body(body, "--no-cache");
    run.until_held("first", 1);
    let (state, _) = run.crash();
    with_git(&folder.path("app.git"), "echo 3 > version; git commit -qam third");
    folder.release("first");
    folder.resume(&state, "").succeeds();
    assert_eq!(folder.text("out"), "2\n2\n");
    folder.start_body(body, "--no-cache").succeeds();
    assert_eq!(folder.text("out"), "3\n3\n");
}

#[test]
fn a_mirror_saves_a_fetch_and_damage_to_it_costs_only_time() {
    let folder = repositories();
    let commit = with_git(&folder.path("app.git"), "git rev-parse main");
    let words = format!("url=app.git revision={} --scratch scratch --cache cache", commit.trim());
    let damage = "find scratch -path '*/mirror-*/objects/*' -type f -exec sh -c 'rm -f $0; echo damaged > $0' {} ';'";
    for change in [":", LOSE_CONTENT, &format!("echo library | git -C lib.git hash-object -w --stdin; {damage}"), ":"] {
        with_git(folder.root(), change);
        assert_eq!(folder.run(PROGRAM, &words).text(), format!("{LISTED}2\nlibrary\n"), "{change}");
    }
    assert_eq!(mirrors(&folder), "2\n");
}

#[test]
fn a_mirror_serves_no_commit_that_its_server_would_not_give() {
    let folder = repositories();
    let commit = with_git(&folder.path("app.git"), "git rev-parse main");
    let words = format!("url=app.git revision={} --scratch scratch --cache cache", commit.trim());
    folder.run(PROGRAM, &words);
    for change in ["mv lib.git away", "git init -q lib.git"] {
        with_git(folder.root(), change);
        folder.start(PROGRAM, &words).ends("failed").assert_says("can't read the repository");
    }
    assert_eq!(mirrors(&folder), "2\n");
}

#[test]
#[ignore = "needs git-lfs"]
fn a_mirror_serves_only_a_login_that_the_servers_accept() {
    let (folder, served) = (Folder::new(), repositories());
    let url = serve_repositories(served.root(), "127.0.0.1");
    let program = r#"treatment main(url: String, revision: String, token: Option<Secret>) {
        sh("cat lib/name large.bin", files: read_git(url, revision, token: token)) | stdout()
    }"#;
    let commit = with_git(&served.path("app.git"), "git rev-parse main");
    let words = format!("url={url}/app.git revision={} --scratch scratch --cache cache", commit.trim());
    let read = |more: &str| folder.start(program, &format!("{words} {more}"));
    folder.write("right", PASSWORD);
    folder.write("wrong", "a-wrong-token");
    assert_eq!(read("token=file:right --cache-scope main").succeeds().text(), "library\nlarge\n");
    for login in ["", "token=file:wrong"] {
        read(&format!("{login} --cache-scope fork --cache-from main")).ends("failed").assert_says("can't read");
    }
    served.write("lfs-refuses", "");
    read("token=file:right --cache-scope main").ends("failed").assert_says("can't read");
    with_git(served.root(), "mv lfs-refuses lfs-has-other-logins");
    for scope in ["main", "new"] {
        let ended = read(&format!("token=file:right --cache-scope {scope}")).ends("failed");
        ended.assert_says("its LFS server refuses the `token`");
    }
    with_git(served.root(), "rm lfs-has-other-logins");
    assert_eq!(read("token=file:right --cache-scope main").succeeds().text(), "library\nlarge\n");
}

#[test]
fn an_address_or_a_revision_is_only_text() {
    let folder = repositories();
    with_git(folder.root(), r"mkdir -p bin; printf '#!/bin/sh\ntally ran' > bin/mark; chmod +x bin/mark");
    for (words, why) in [
        ("url=--upload-pack=mark", "can't read the repository"),
        ("url=ext::mark", "must be a path"),
        ("url=app.git revision=--upload-pack=mark", "has no branch or tag"),
        ("url=app.git revision=ma*", "has no branch or tag"),
    ] {
        folder.start(PROGRAM, &format!("{words} --no-cache")).ends("failed").assert_says(why);
    }
    let pieced_together = PROGRAM.replace("read_git(url", r#"read_git(replace(url, "!", "?")"#);
    let run = folder.start(&pieced_together, "url=https://git.invalid/app!query --no-cache");
    run.ends("failed").assert_says("can't hold a login or a query");
    assert_eq!(folder.tally("ran"), 0);
}

#[test]
#[ignore = "needs git-lfs"]
fn a_token_brings_private_submodules_and_lfs_files_and_is_stored_nowhere() {
    let (folder, served) = (Folder::new(), repositories());
    let url = serve_repositories(served.root(), "127.0.0.1");
    let program = r#"treatment main(url: String, token: Secret) {
        { sh("cat version lib/name large.bin", files: read_git(url, token: token)) } on engine() | stdout()
    }"#;
    let words = format!("url={url}/app.git token=file:token --scratch scratch --cache cache");
    folder.write("token", "a-wrong-token\n");
    folder.start(program, &words).ends("failed").assert_says("can't read the repository");
    folder.write("token", format!("{PASSWORD}\n"));
    for change in [":", "file=$(ls scratch/*/mirror-*/lfs/objects/*/*/*); rm -f $file; echo LARGE > $file"] {
        with_git(folder.root(), change);
        assert_eq!(folder.run(program, &words).text(), "2\nlibrary\nlarge\n");
    }
    with_git(folder.root(), "for it in scratch/*/mirror-*/config; do echo damaged! > $it; done");
    assert_eq!(folder.run(program, &words).text(), "2\nlibrary\nlarge\n");
    assert_eq!(with_git(folder.root(), &format!("grep -rl {PASSWORD} .")), "./token\n");
}

#[test]
fn files_that_look_like_a_runs_own_are_part_of_the_commit() {
    let folder = Folder::new();
    let script = "git init -q app.git; cd app.git; mkdir .offshoot marked; echo 1 > .offshoot/ci.flow
        echo 2 > marked/.offshoot-folder; echo 3 > marked/file; git add .; git commit -qm first";
    with_git(folder.root(), script);
    let body = r#"sh("cat .offshoot/ci.flow marked/.offshoot-folder marked/file", files: read_git("app.git")) on engine()
        | write("out")"#;
    folder.start_body(body, "--no-cache").succeeds();
    assert_eq!(folder.text("out"), "1\n2\n3\n");
}

#[test]
fn the_machines_settings_change_no_link_or_time() {
    let folder = repositories();
    folder.write("settings", "[core]\nsymlinks = false\n[i18n]\nlogOutputEncoding = UTF-16\n");
    let body = r#"sh("stat -c %F link; stat -c %Y version", files: read_git("app.git")) | stdout()"#;
    folder.write("p.flow", format!("treatment main() {{ {body} }}"));
    let output = run_command(&folder).env("GIT_CONFIG_GLOBAL", folder.path("settings")).output();
    let time = with_git(&folder.path("app.git"), "git log -1 --format=%ct");
    assert_eq!(String::from_utf8_lossy(&output.unwrap().stdout), format!("symbolic link\n{time}"));
}

#[test]
fn git_and_its_children_end_with_the_root() {
    let folder = Folder::new();
    folder.write("p.flow", r#"treatment main() { read_git("me@git.invalid:app") | write_files("out") }"#);
    let mut command = run_command(&folder);
    let silent = format!("echo $$ > {0:?}.new; mv {0:?}.new {0:?}; exec sleep 600 #", folder.path("ssh"));
    let mut run = command.env("GIT_SSH_COMMAND", silent).env("GIT_SSH_VARIANT", "ssh").spawn().unwrap();
    wait_until("git waits for its server", || folder.path("ssh").exists());
    let ssh = folder.text("ssh").trim().parse().unwrap();
    // A process shows no environment during its `exec`.
    wait_until("ssh is among its processes", || folder.processes().contains(&ssh));
    run.kill().and_then(|()| run.wait()).unwrap();
    wait_until("its processes have gone", || folder.processes().is_empty());
}

#[test]
fn a_login_in_an_address_is_refused_before_anything_is_stored() {
    let folder = Folder::new();
    for (address, word) in [
        ("url", "url=https://me:word@git.invalid/app"),
        ("url", "url=HTTPS://word@git.invalid/app"),
        ("url", "url=ssh://me:word@git.invalid/app"),
        (r#""https://me:{url}@git.invalid/app""#, "url=word"),
        ("url", "url=https://git.invalid/app?token=word"),
        ("trim(url)", "url=https://git.invalid/app.git?token=word"),
        (r#""https://git.invalid/app?token={url}""#, "url=word"),
        (r#""https://{url}""#, "url=git.invalid/app?token=word"),
        (r#""https://{url}""#, "url=me:word@git.invalid/app"),
    ] {
        folder.write("p.flow", PROGRAM.replace("read_git(url", &format!("read_git({address}")));
        let (before, mut run) = (folder.files(""), folder.command(&crate::places::binary()));
        let output = run.args(["run", "p.flow", word]).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(2) && said.contains("can't hold a login") && !said.contains("word"),
            "{said}"
        );
        assert_eq!(folder.files(""), before);
    }
}

#[test]
fn an_argument_that_is_no_repository_may_have_a_query() {
    let program = PROGRAM.replace("main(", "main(link: String, ");
    let folder = Folder::new();
    let run = folder.start(&program, "url=ext::mark link=https://ci.invalid/job?id=1 --no-cache");
    run.ends("failed").assert_says("must be a path");
}

/// Enough for hosts to keep.
const ENLARGE: &str = "mkdir many; for n in $(seq 300); do echo $n > many/$n; done; git add many; git commit -qm many";

#[test]
fn hosts_keep_a_large_commit_and_commands_see_no_difference() {
    let (folder, flags) = (repositories(), "--scratch scratch --cache cache");
    let survey = r"find . -mindepth 1 -printf '%p %y %m %T@ %l\n' | sort; cat link lib/name many/*";
    let run = |source: &str| {
        let body = format!("sh('''{survey}''', files: {source}) on engine() | stdout()");
        folder.start_body(&body, flags).succeeds().text().to_owned()
    };
    let births = [ENLARGE, "echo 3 > version; git rm -q many/2; git commit -qm third version many"].map(|change| {
        with_git(&folder.path("app.git"), change);
        assert_eq!(run(r#"read_git("app.git")"#), run(r#"read_git("app.git") | filter(f => f.path != "")"#));
        with_git(folder.root(), "stat -c '%i %w' scratch/osb1-*/tree-*/files/many/1")
    });
    assert_eq!(births[0], births[1]);
}

#[test]
fn a_new_root_gives_engines_the_same_large_commit() {
    let folder = repositories();
    with_git(&folder.path("app.git"), ENLARGE);
    let body = r#"let source = read_git("app.git", "main")
        let first = sh("cat version; hold first", files: source) on engine()
        concat(first.stdout, (sh("cat version", files: source, after: [first]) on engine()).stdout) | write("out")"#;
    let mut run = folder.start_body(body, "--no-cache");
    run.until_held("first", 1);
    let (state, _) = run.crash();
    with_git(&folder.path("app.git"), "echo 3 > version; git commit -qm third version");
    folder.release("first");
    folder.resume(&state, "").succeeds();
    assert_eq!(folder.text("out"), "2\n2\n");
}

#[test]
fn a_run_that_is_killed_at_a_mirror_gives_up_its_turn() {
    let (folder, words) = (repositories(), "url=app.git --scratch scratch --cache cache");
    let git = with_git(folder.root(), "unset -f git; command -v git");
    let stall = r#"case "$*" in *read-tree*) [ "$(tally checkouts)" != 1 ] || hold checkout;; esac"#;
    folder.write("stalling-git", format!("#!/bin/sh\n{stall}\nexec {} \"$@\"\n", git.trim()));
    with_git(folder.root(), "mkdir -p bin; install stalling-git bin/git");
    let is_free =
        || with_git(folder.root(), "for it in scratch/osb1-*/turn-*; do flock -n $it true || echo; done").is_empty();
    let mut holder = folder.start(PROGRAM, words);
    holder.until_held("checkout", 1);
    assert!(!is_free());
    let waiter = folder.start(PROGRAM, words);
    holder.crash();
    folder.release("checkout");
    assert_eq!(waiter.succeeds().text(), format!("{LISTED}2\nlibrary\n"));
    assert!(is_free() && mirrors(&folder) == "2\n");
}

#[test]
fn a_fetch_that_fails_twice_is_tried_again() {
    for flags in ["--no-cache", "--scratch scratch --cache cache"] {
        let folder = repositories();
        let git = with_git(folder.root(), "unset -f git; command -v git");
        let refusal = r#"case "$*" in *" fetch "*) [ "$(tally fetches)" -gt 2 ] || exit 128;; esac"#;
        folder.write("busy-git", format!("#!/bin/sh\n{refusal}\nexec {} \"$@\"\n", git.trim()));
        with_git(folder.root(), "mkdir -p bin; install busy-git bin/git");
        assert_eq!(folder.run(PROGRAM, &format!("url=app.git {flags}")).text(), format!("{LISTED}2\nlibrary\n"));
    }
}

#[test]
#[ignore = "needs git-lfs"]
fn busy_servers_are_waited_out() {
    let (folder, served) = (Folder::new(), repositories());
    let url = serve_repositories(served.root(), "127.0.0.1");
    let program = r#"treatment main(url: String, token: Secret) {
        sh("cat large.bin", files: read_git(url, token: token)) | stdout()
    }"#;
    folder.write("token", PASSWORD);
    served.write("busy", "app.git/info/refs\nlib.git/git-upload-pack\n/objects/batch\n".repeat(4));
    assert_eq!(folder.run(program, &format!("url={url}/app.git token=file:token --no-cache")).text(), "large\n");
    assert_eq!(served.text("busy"), "");
}

/// Stands in for SSH to JGit, which speaks protocol 2 but gives only what a ref names.
const JGIT: &str = r#"import os, shlex, subprocess, sys
repository, client = shlex.split(sys.argv[-1])[1], sys.stdin.buffer
env = {"PATH": os.environ["PATH"], "GIT_PROTOCOL": "version=2"}
tips = subprocess.check_output(["git", "-C", repository, "for-each-ref", "--format=%(objectname)"], env=env).split()
server = subprocess.Popen(["git", "upload-pack", repository], stdin=subprocess.PIPE, env=env, bufsize=0)
while size := client.read(4):
    line = client.read(max(int(size, 16) - 4, 0))
    if line.startswith(b"want ") and line.split()[1] not in tips:
        server.kill()
        os.write(1, b"0016ERR want not valid")
        os.close(1)
        client.read()
        break
    server.stdin.write(size + line)
"#;

#[test]
fn a_server_that_gives_only_its_tips_serves_all_that_its_refs_lead_to() {
    let folder = repositories();
    let script = "git checkout -qb private; for n in 3 4; do echo $n > version; git commit -qm $n version; done
        git rev-parse HEAD~; git checkout -q main; git update-ref -d refs/pull/7/head";
    let private = with_git(&folder.path("app.git"), script);
    folder.write("jgit.py", JGIT);
    folder.write("p.flow", PROGRAM);
    let read = |revision: &str| {
        let mut run = folder.command(&crate::places::binary());
        run.args(["run", "p.flow", "-q", "--scratch", "scratch", "--cache", "cache"]).env("GIT_SSH_VARIANT", "ssh");
        run.args([format!("url=ssh://127.0.0.1{}", folder.path("app.git").display()), format!("revision={revision}")]);
        run.env("GIT_SSH_COMMAND", format!("python3 {:?}", folder.path("jgit.py"))).output().unwrap()
    };
    for (revision, version) in [("v1", 1), (private.trim(), 3)] {
        let output = read(revision);
        assert_eq!(output.stdout, format!("{LISTED}{version}\nlibrary\n").as_bytes(), "{output:?}");
    }
    with_git(&folder.path("app.git"), "git branch -qD private");
    let hidden = read(private.trim());
    assert!(String::from_utf8_lossy(&hidden.stderr).contains("none of its refs leads to"), "{hidden:?}");
}

#[test]
fn a_gitmodules_may_start_with_a_byte_order_mark() {
    let folder = repositories();
    let mark = r"printf '\357\273\277' | cat - .gitmodules > marked; mv marked .gitmodules; git commit -qam marked";
    with_git(&folder.path("app.git"), mark);
    assert_eq!(folder.run(PROGRAM, "url=app.git --no-cache").text(), format!("{LISTED}2\nlibrary\n"));
}
