//! What comes back is what was there at the call, whatever the command has done before it was sent.
#![cfg(target_os = "linux")]

use offshoot_checkpoints::*;
use offshoot_graph::Basis;
use offshoot_os::{file_identity, file_mode, name_count, set_file_mode, set_modified};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

#[derive(Default)]
struct Root {
    manifest: Option<Manifest>,
    packs: HashMap<Digest, bytes::Bytes>,
    /// What the next requests fail with.
    faults: Vec<ErrorKind>,
}

impl Root {
    fn answer(&mut self, request: Request) -> io::Result<Reply> {
        match request {
            _ if let Some(fault) = self.faults.pop() => return Err(fault.into()),
            Request::Open => return Ok(self.manifest.clone().map_or(Reply::Missing, Reply::Manifest)),
            Request::Get(pack) => return Ok(Reply::Pack(self.packs[&pack].clone())),
            Request::Put(pack, content) => _ = self.packs.insert(pack, content),
            Request::Commit(manifest) => self.manifest = Some(manifest),
            _ => {}
        }
        Ok(Reply::Done)
    }
}

struct Attempt {
    root: Arc<Mutex<Root>>,
    session: Session,
    site: Site,
    kept: Kept,
    transcript: File,
    _folder: tempfile::TempDir,
}

impl Attempt {
    fn new(root: Arc<Mutex<Root>>) -> Self {
        let (folder, asked) = (tempfile::tempdir().unwrap(), root.clone());
        let line: Arc<Line> = Arc::new(move |_, _, request, _| asked.lock().unwrap().answer(request));
        let session = Session::new(line, Basis { step: [0; 16], digest: [0; 32] }, Box::new(|| true));
        let (work, outline) = (folder.path().join("work"), folder.path().join("outline"));
        [&work, &outline].into_iter().for_each(|it| fs::create_dir(it).unwrap());
        let site = Site { work, scratch: folder.path().into(), reserve_bytes: 0 };
        let kept = Kept::new([&["ckpt/*".into()], &["kept".into()], &[]], outline).unwrap();
        Self { root, session, site, kept, transcript: tempfile::tempfile().unwrap(), _folder: folder }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.site.work.join(name)
    }

    fn append(&self, name: &str, content: &[u8]) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        File::options().create(true).append(true).open(self.path(name)).unwrap().write_all(content).unwrap();
    }

    fn take(&self) -> Snapshot {
        ["ckpt/1/a", "ckpt/1/.offshoot/b"].into_iter().for_each(|name| self.append(name, b"state"));
        set_modified(&self.path("ckpt/1"), 5).unwrap();
        Snapshot::take(&self.site, &self.kept, 1).unwrap()
    }

    fn save(&mut self, snapshot: &Snapshot) -> io::Result<()> {
        self.session.save(snapshot, &self.site.work, [(&self.transcript, 0); 2])
    }

    fn next(&self) -> Self {
        Self::new(self.root.clone())
    }

    fn restored(mut self) -> Self {
        let aside = self.site.scratch.join("restored");
        let found = self.session.restore(&self.site.work, &aside, &self.kept, [&self.transcript; 2]);
        assert!(matches!(found.unwrap(), Found::Checkpoint { .. }));
        self
    }
}

#[test]
fn a_kept_file_comes_back_as_it_was_and_gets_no_second_name() {
    for length in [9, 9 << 20] {
        let (mut first, content) = (Attempt::new(Arc::default()), vec![7; length]);
        ["kept/log", "ckpt/large"].into_iter().for_each(|name| first.append(name, &content));
        let snapshot = first.take();
        assert!(snapshot.has_own_copies());
        assert_eq!(name_count(&first.path("kept/log").metadata().unwrap()), 1);
        File::create(first.path("kept/log")).unwrap();
        ["kept/log", "ckpt/large"].into_iter().for_each(|name| first.append(name, b"later"));
        fs::remove_dir_all(first.path("ckpt/1")).unwrap();
        first.save(&snapshot).unwrap();
        let second = first.next().restored();
        assert!(["kept/log", "ckpt/large"].iter().all(|name| fs::read(second.path(name)).unwrap() == content));
        assert_eq!(fs::read(second.path("ckpt/1/.offshoot/b")).unwrap(), b"state");
    }
}

#[test]
fn a_file_keeps_its_holes_and_names_and_is_never_saved_changed_if_there_is_no_room_to_copy_it() {
    for has_room in [true, false] {
        let mut first = Attempt::new(Arc::default());
        first.site.reserve_bytes = if has_room { 0 } else { u64::MAX };
        first.append("kept/a", b"start");
        File::options().write(true).open(first.path("kept/a")).unwrap().set_len(3 << 20).unwrap();
        first.append("kept/a", b"end");
        fs::hard_link(first.path("kept/a"), first.path("kept/b")).unwrap();
        let [sent, unsent] = [(); 2].map(|()| first.take());
        assert_eq!(sent.has_own_copies(), has_room);
        first.save(&sent).unwrap();
        let second = first.next().restored();
        let back = second.path("kept/b").metadata().unwrap();
        assert!(name_count(&back) == 2 && offshoot_os::may_have_holes(&back));
        assert!(fs::read(second.path("kept/b")).unwrap() == fs::read(first.path("kept/a")).unwrap());
        first.append("kept/a", b"later");
        assert_eq!(first.save(&unsent).err().map(|it| it.kind()), (!has_room).then_some(ErrorKind::InvalidInput));
    }
}

#[test]
fn modes_contents_and_the_times_of_folders_replace_those_of_inputs() {
    let lay_out = |attempt: &Attempt, files: [(&str, &[u8], u32); 2]| {
        for (name, content, mode) in files {
            attempt.append(name, content);
            set_modified(&attempt.path(name), 5).and_then(|()| set_file_mode(&attempt.path(name), mode)).unwrap();
        }
    };
    let mut first = Attempt::new(Arc::default());
    lay_out(&first, [("kept/tool", b"same", 0o500), ("kept/data", b"new", 0o444)]);
    set_modified(&first.path("kept"), 6).unwrap();
    first.save(&first.take()).unwrap();
    let second = first.next();
    lay_out(&second, [("kept/tool", b"same", 0o444), ("kept/data", b"old", 0o444)]);
    let second = second.restored();
    assert_eq!(file_mode(&second.path("kept/tool").metadata().unwrap()), 0o500);
    assert_eq!(fs::read(second.path("kept/data")).unwrap(), b"new");
    assert_eq!(["ckpt/1", "kept"].map(|it| file_identity(&second.path(it).metadata().unwrap()).modified_ns), [5, 6]);
}

#[test]
fn an_outage_of_the_root_or_its_store_is_waited_out() {
    let mut first = Attempt::new(Arc::default());
    first.save(&first.take()).unwrap();
    first.root.lock().unwrap().faults = [[ErrorKind::TimedOut; 3], [ErrorKind::Other; 3]].concat();
    assert!(first.next().restored().path("ckpt/1/a").exists());
}
