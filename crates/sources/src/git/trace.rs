//! What a server has said to `git` or `git-lfs`. Their exit codes don't tell an outage from a refusal, and their messages
//! are for people, so this reads their traces of the protocols.

use offshoot_web::patience::Setback;
use reqwest::StatusCode;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::process::Command;
use tempfile::{NamedTempFile, TempPath};

/// How Git's own server says that it lacks an object. In protocol 2 it would give any that it has.
const LACK: &str = "ERR upload-pack: not our ref";

/// It may hold an LFS server's tokens, so it has no name where the system allows that.
pub struct Trace {
    file: File,
    _name: Option<TempPath>,
}

impl Trace {
    pub fn of(git: &mut Command, scratch: &Path) -> io::Result<Self> {
        let (file, name) = NamedTempFile::new_in(scratch)?.into_parts();
        let lent = offshoot_os::supervise::lend(git, &file);
        git.envs(["GIT_TRACE", "GIT_TRACE_CURL", "GIT_TRACE_PACKET"].map(|it| (it, lent.as_deref().unwrap_or(&name))));
        git.env("GIT_TRACE_CURL_NO_DATA", "1");
        Ok(Self { file, _name: lent.is_none().then_some(name) })
    }

    pub fn heard(mut self) -> Heard {
        _ = io::Seek::rewind(&mut self.file);
        let mut heard = Heard::default();
        let lines = BufReader::new(self.file).split(b'\n').map_while(Result::ok);
        lines.for_each(|line| heard.add(String::from_utf8_lossy(&line).trim_end()));
        heard
    }
}

#[derive(Default)]
pub struct Heard {
    /// The last one of HTTP.
    request: Option<Request>,
    has_packets: bool,
    /// Whether `git` got as far as to ask for objects.
    has_wanted: bool,
    has_error: bool,
    says_it_lacks: bool,
    gives_any_commit: bool,
}

#[derive(Default)]
struct Request {
    status: Option<StatusCode>,
    retry_after: Option<String>,
    /// `git-lfs` has waited that server out itself.
    is_lfs_download: bool,
}

impl Heard {
    fn add(&mut self, line: &str) {
        let after = |mark| line.split_once(mark).map(|(_, rest)| rest.trim_start());
        if let Some(packet) = after(" packet: ") {
            let packet = packet.split_once(' ').map_or("", |(_, text)| text);
            self.has_packets |= !packet.starts_with("git-upload-pack ");
            self.has_wanted |= packet.starts_with("want ");
            self.has_error |= packet.starts_with("ERR ");
            self.says_it_lacks |= packet.starts_with(LACK);
            self.gives_any_commit |= packet == "version 2" || packet.contains(" allow-reachable-sha1-in-want");
        } else if let Some(header) = after(" <= Recv header: ") {
            let request = self.request.get_or_insert_default();
            match Vec::from_iter(header.splitn(2, ' '))[..] {
                [name, rest] if name.starts_with("HTTP/") => request.status = status_in(rest),
                [name, rest] if name.eq_ignore_ascii_case("retry-after:") => request.retry_after = Some(rest.into()),
                _ => {}
            }
        } else if after(" => Send header: ").is_some() || after(" Info: ").is_some_and(|it| it.starts_with("Trying ")) {
            self.request = Some(Request::default());
        } else if after(" Info: ").is_some() {
            self.request.get_or_insert_default();
        } else if let Some(text) = after(" trace git-lfs: HTTP: ") {
            match text.split_once(' ') {
                Some((method @ ("GET" | "POST"), _)) => {
                    self.request = Some(Request { is_lfs_download: method == "GET", ..Request::default() })
                }
                None if let Ok(status) = text.parse() => self.request.get_or_insert_default().status = Some(status),
                _ => {}
            }
        }
    }

    /// For a command that has failed. `unheard` is what it means that no server has said anything.
    pub fn setback(&self, unheard: Setback) -> Setback {
        match &self.request {
            _ if self.has_error => Setback::Broken,
            Some(Request { status: Some(status), .. }) if status.is_success() => Setback::Broken,
            Some(Request { is_lfs_download: true, .. }) => Setback::Lasting,
            Some(Request { status: Some(status), retry_after, .. }) => {
                Setback::of_status(*status, retry_after.as_deref())
            }
            Some(_) => Setback::Outage(None),
            None if self.has_packets => Setback::Broken,
            None => unheard,
        }
    }

    /// For a fetch that has failed: whether the server, or what it offers, rules out only this way of asking.
    /// Other failures aren't worth a fetch of all history.
    pub fn is_declined(&self) -> bool {
        let status = self.request.as_ref().and_then(|request| request.status);
        let is_refused = self.has_error || status == Some(StatusCode::BAD_REQUEST);
        let is_unoffered = !self.has_wanted && self.setback(Setback::Doubt) == Setback::Broken;
        (is_refused || is_unoffered) && !(self.says_it_lacks && self.gives_any_commit)
    }
}

fn status_in(text: &str) -> Option<StatusCode> {
    text.split(' ').next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::git::remote::Remote;
    use std::io::Write;
    use std::time::Duration;

    #[test]
    fn a_real_gits_failure_is_judged_by_what_its_server_said() {
        let scratch = tempfile::tempdir().unwrap();
        let judge = |url: &str| {
            let remote = Remote::at(url).unwrap();
            let mut git = remote.git(scratch.path());
            git.env("GIT_SSH_COMMAND", "exit 255 #").env("no_proxy", "127.0.0.1").args(["ls-remote", url]);
            remote.ask(&mut git, scratch.path()).err().unwrap().setback
        };
        for (answer, setback) in [
            ("HTTP/1.1 503 Busy\r\nRetry-After: 7\r\n\r\n", Setback::Outage(Some(Duration::from_secs(7)))),
            ("", Setback::Outage(None)),
            ("HTTP/1.1 404 None\r\n\r\n", Setback::Lasting),
            ("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n", Setback::Broken),
        ] {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let url = format!("http://{}/app", listener.local_addr().unwrap());
            std::thread::spawn(move || {
                for mut socket in listener.incoming().flatten() {
                    BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
                    _ = socket.write_all(answer.as_bytes());
                }
            });
            assert_eq!(judge(&url), setback, "{answer}");
        }
        assert_eq!(judge("ssh://127.0.0.1/app"), Setback::Doubt);
        assert_eq!(judge(&format!("{}/none", scratch.path().display())), Setback::Broken);
        assert_eq!(scratch.path().read_dir().unwrap().count(), 0);
    }
}
