//! A real PostgreSQL server on loopback, for one test.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use tempfile::TempDir;

/// The server refuses to run as root.
const NOBODY: u32 = 65534;

pub struct Postgres {
    folder: TempDir,
    user: Option<u32>,
    pub port: u16,
}

impl Postgres {
    pub fn new(port: u16) -> Self {
        let server = Self::empty(port);
        server.run(
            "initdb",
            &["--auth=trust", "--username=test", "--encoding=UTF8", "--locale=C.UTF-8", "--no-sync", "data"],
        );
        server.start();
        server
    }

    /// One that confirms each of this server's commits. This one is restarted.
    pub fn with_standby(&self, port: u16) -> Self {
        let standby = Self::empty(port);
        self.control(&["stop"]);
        standby.run("cp", &["-a", self.path("").to_str().unwrap(), "data"]);
        standby.run("touch", &["data/standby.signal"]);
        standby.configure(&format!("primary_conninfo = 'host=127.0.0.1 port={} user=test'", self.port));
        self.configure("synchronous_standby_names = '*'");
        self.start();
        standby.start();
        standby
    }

    fn empty(port: u16) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let user = (folder.path().metadata().unwrap().uid() == 0).then_some(NOBODY);
        chown(&folder, user, user).unwrap();
        Self { folder, user, port }
    }

    pub fn url(&self) -> String {
        format!("postgres://test@127.0.0.1:{}/postgres", self.port)
    }

    /// Of a file in its data folder.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join("data").join(name)
    }

    /// For its next start.
    pub fn configure(&self, line: &str) {
        let file = self.path("postgresql.conf");
        fs::write(&file, fs::read_to_string(&file).unwrap() + line + "\n").unwrap();
    }

    pub fn start(&self) {
        self.control(&["start", "--log=log", "-o", &format!("-h 127.0.0.1 -p {} -k '' -F", self.port)]);
    }

    pub fn crash(&self) {
        self.control(&["stop", "--mode=immediate"]);
    }

    pub fn control(&self, words: &[&str]) {
        self.run("pg_ctl", &[&["--pgdata=data", "--timeout=120"], words].concat());
    }

    /// As the server's user, beside its data folder.
    pub fn run(&self, program: &str, words: &[&str]) -> String {
        let output = self.command(program).args(words).output().expect("PostgreSQL's programs are on PATH");
        assert!(output.status.success(), "{output:?}\n{:?}", fs::read_to_string(self.folder.path().join("log")));
        String::from_utf8_lossy(&output.stdout).into()
    }

    pub fn sql(&self, statement: &str) -> String {
        self.run("psql", &["-XAtq", "-c", statement, &self.url()])
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        self.user.map(|user| command.uid(user).gid(user));
        command.current_dir(&self.folder);
        command
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        _ = self.command("pg_ctl").args(["--pgdata=data", "stop", "--mode=immediate"]).output();
    }
}
