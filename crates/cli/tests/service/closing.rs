//! What a paused root has yet to send, once its run has ended without it.

use crate::object_storage::{seaweed, settings};
use offshoot_core::{Outcome, Status};
use offshoot_engine::reporting::closing::{LastRoot, close_series};
use offshoot_engine::reporting::{Attached, Manifest, Outbox, Report};
use serde_json::Value;
use std::io::Write;

const REPORTS: [Report; 4] = [Report::Events, Report::Log, Report::Stderr, Report::Manifest];

/// A root's folder, in which the test writes as a root would.
struct Root<'a> {
    folder: tempfile::TempDir,
    state: &'a str,
    files: u32,
}

impl<'a> Root<'a> {
    fn begin(state: &'a str, incarnation: u32) -> Self {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(folder.path().join("state/commands.artifacts")).unwrap();
        Outbox::open(folder.path(), state).unwrap().renew().unwrap();
        let path = folder.path().join("reported.json");
        let mut progress: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        progress["author"]["incarnation"] = incarnation.into();
        std::fs::write(path, progress.to_string()).unwrap();
        Self { folder, state, files: 100 * incarnation }
    }

    fn write(&mut self, report: Report) {
        let (path, local) = (report.path(self.folder.path()), self.folder.path().join("state"));
        if report == Report::Manifest {
            self.files += 1;
            let name = format!("commands.artifacts/{}", self.files);
            std::fs::write(local.join(&name), &name).unwrap();
            return Manifest::of(&local).add(name.as_ref()).unwrap();
        }
        let mut file = std::fs::File::options().append(true).create(true).open(path).unwrap();
        file.write_all(b"{\"event\":\"root_started\",\"engine\":1}\n").unwrap();
    }

    fn send(&self) {
        Outbox::open(self.folder.path(), self.state).unwrap().send(false).unwrap();
    }
}

/// The test itself uses the bucket, so it runs again in a process that has its settings.
fn with_bucket_here(test: impl FnOnce()) {
    const INSIDE: &str = "OFFSHOOT_TEST_INSIDE";
    if std::env::var_os(INSIDE).is_some() {
        return test();
    }
    seaweed::with_bucket(|| {
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        again.args([std::thread::current().name().unwrap(), "--exact", "--ignored"]).env(INSIDE, "1").envs(settings());
        let report = String::from_utf8(again.output().unwrap().stdout).unwrap();
        assert!(report.contains("1 passed"), "{report}");
    });
}

fn stored(state: &str) -> [Vec<u8>; 4] {
    REPORTS.map(|report| {
        let mut bytes = Vec::new();
        report.fetch(state, &mut bytes).map(|_| bytes).unwrap()
    })
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn no_root_adds_to_an_ended_run_and_the_next_one_does() {
    const WRITTEN: [Report; 3] = [Report::Events, Report::Stderr, Report::Manifest];
    with_bucket_here(|| {
        for seed in 0..20 {
            let (state, mut random) = (format!("s3://test/closed-{seed}"), fastrand::Rng::with_seed(seed));
            let mut roots = Vec::new();
            for incarnation in 1..=random.u32(1..4) {
                roots.push(Root::begin(&state, incarnation));
                for root in &mut roots {
                    WRITTEN.into_iter().filter(|_| random.bool()).for_each(|report| root.write(report));
                    random.bool().then(|| root.send());
                }
            }
            let last = LastRoot { incarnation: roots.len() as u32, is_gone: random.bool() };
            roots.pop_if(|_| last.is_gone).inspect(Root::send);
            let close = || close_series(&state, last, &Outcome::new(Status::Cancelled, "it was cancelled")).unwrap();
            close();
            let ended = stored(&state);
            close();
            for root in &mut roots {
                WRITTEN.into_iter().for_each(|report| root.write(report));
                root.send();
            }
            assert!(stored(&state) == ended, "{seed}");
            let last_event = str::from_utf8(&ended[0]).unwrap().lines().last().unwrap();
            assert!(last_event.contains(r#""event":"run_finished","status":"cancelled""#), "{seed}: {last_event}");

            let mut next = Root::begin(&state, last.incarnation + 1);
            (0..2).for_each(|_| next.write(Report::Manifest));
            let (whole, spoilt) = (format!("commands.artifacts/{}", next.files - 1), next.files);
            std::fs::write(next.folder.path().join(format!("state/commands.artifacts/{spoilt}")), "").unwrap();
            next.send();
            let listed = Attached::all(&state).unwrap();
            assert_eq!(listed.keys().last(), Some(&whole), "{seed}");
            for (path, file) in listed {
                let parts = file.read(state.clone(), 0..path.len() as u64).map(Result::unwrap);
                assert_eq!(Vec::from_iter(parts).concat(), path.as_bytes(), "{seed}");
            }
        }
    });
}
