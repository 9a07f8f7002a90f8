//! Git repositories, and a server for them and their LFS files that wants a password.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};

pub const PASSWORD: &str = "k3y0f7h3r3p0x9q2";

#[track_caller]
pub fn with_git(folder: &Path, script: &str) -> String {
    let git =
        r#"git() { command git -c user.name=test -c user.email=test@example.com -c protocol.file.allow=always "$@"; }"#;
    let mut shell = Command::new("sh");
    shell.args(["-ec", &format!("{git}\n{script}")]).current_dir(folder).env("GIT_CONFIG_GLOBAL", "/dev/null");
    let output = shell.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// `app.git` has two versions, and `lib.git` as a submodule, which has moved on since.
pub fn make_repositories(folder: &Path) {
    let script = "git init -qb main lib.git; cd lib.git; echo library > name; git add .; git commit -qm first; cd ..
        git init -qb main app.git; cd app.git; git submodule -q add ../lib.git lib
        echo 1 > version; : > run; chmod 700 run; ln -s version link; git add .; git commit -qm first
        git tag -am first v1; git update-ref refs/pull/7/head HEAD; echo 2 > version; git commit -qam second
        cd ../lib.git; echo later > name; git commit -qam second";
    with_git(folder, script);
}

/// It first adds an LFS file to `app.git`. Gives its URL.
pub fn serve_repositories(folder: &Path, address: &str) -> String {
    let script = format!(
        r#"echo '*.bin filter=lfs -text' > .gitattributes; id=$(echo large | sha256sum | cut -c-64)
        printf 'version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize 6\n' $id > large.bin
        GIT_CONFIG_NOSYSTEM=1 git add .; git commit -qm large; echo $id; printf x-access-token:{PASSWORD} | base64 -w0"#
    );
    let (printed, folder) = (with_git(&folder.join("app.git"), &script), folder.to_owned());
    let listener = TcpListener::bind((address, 0)).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (id, login) = printed.split_once('\n').unwrap();
        listener.incoming().flatten().for_each(|socket| _ = answer(&folder, id, login, socket));
    });
    url
}

fn answer(folder: &Path, id: &str, login: &str, mut socket: TcpStream) -> std::io::Result<()> {
    let mut reader = BufReader::new(&socket);
    let head = Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let header = |name: &str| {
        head.iter()
            .filter_map(|line| line.split_once(": "))
            .find(|it| it.0.eq_ignore_ascii_case(name))
            .map_or("", |it| it.1)
    };
    let mut body = vec![0; header("content-length").parse().unwrap_or(0)];
    reader.read_exact(&mut body)?;
    let [method, target, _] = Vec::from_iter(head.iter().take(1).flat_map(|line| line.split(' ')))[..] else {
        return Ok(());
    };
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    // Each line of this file is the end of a path, and turns away one request for it.
    let busy = std::fs::read_to_string(folder.join("busy")).unwrap_or_default();
    let (status, rest): (_, Vec<u8>) = if let Some(end) = busy.lines().find(|end| path.ends_with(end)) {
        std::fs::write(folder.join("busy"), busy.replacen(&format!("{end}\n"), "", 1))?;
        ("503 Busy", b"\r\n".into())
    } else if path == "/object" {
        ("200 OK", b"content-length: 6\r\n\r\nlarge\n".into())
    } else if header("authorization") != format!("Basic {login}")
        || path.ends_with("/objects/batch") && folder.join("lfs-has-other-logins").exists()
    {
        ("401 Unauthorized", b"www-authenticate: Basic realm=\"git\"\r\n\r\n".into())
    } else if path.ends_with("/objects/batch") && folder.join("lfs-refuses").exists() && !path.starts_with("/assets/") {
        ("403 Forbidden", b"\r\n".into())
    } else if path.ends_with("/objects/batch") {
        // A file of this name sends downloads elsewhere.
        let href = std::fs::read_to_string(folder.join("href")).unwrap_or(format!("http://{}/object", header("host")));
        let offer =
            serde_json::json!({ "objects": [{ "oid": id, "size": 6, "actions": { "download": { "href": href } } }] });
        ("200 OK", format!("content-type: application/vnd.git-lfs+json\r\n\r\n{offer}").into())
    } else {
        let mut git = Command::new("git");
        git.arg("http-backend").env("GIT_PROJECT_ROOT", folder).env("GIT_HTTP_EXPORT_ALL", "1");
        git.envs([("REQUEST_METHOD", method), ("PATH_INFO", path), ("QUERY_STRING", query)]);
        git.envs([("CONTENT_TYPE", header("content-type")), ("GIT_PROTOCOL", header("git-protocol"))]);
        let mut git = git.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        git.stdin.take().unwrap().write_all(&body)?;
        ("200 OK", git.wait_with_output()?.stdout)
    };
    socket.write_all(&[format!("HTTP/1.1 {status}\r\nconnection: close\r\n").as_bytes(), &rest].concat())
}
