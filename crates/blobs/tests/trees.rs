//! Whatever is done to a source, to lent files or to the store, a checkout is a copy of the source.
#![cfg(target_os = "linux")]

use bytes::Bytes;
use fastrand::Rng;
use offshoot_blobs::{
    Carrier, Checkout, Content, Exchange, Found, Listing, Peer, Purpose, Reply, Request, Scan, Snapshot, Store,
};
use offshoot_filetree::{Body, Glob, TreeReader, remove_tree};
use offshoot_graph::FileForm;
use offshoot_graph::objects::{ObjectRange, ReadError};
use offshoot_os::{file_identity, file_mode, read_at, set_file_mode, set_modified, symlink, write_at};

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Counts the bytes of the root's replies.
struct Wire(Exchange, Arc<AtomicUsize>);
struct NoWire;

impl Carrier for Wire {
    fn ask(&self, _: Peer, request: &Request, _: &dyn Fn() -> bool) -> Option<Reply> {
        let reply = self.0.answer(request.clone());
        self.1.fetch_add(postcard::to_stdvec(&reply).unwrap().len(), Relaxed);
        Some(reply)
    }

    fn tell(&self, _: Peer, request: &Request) {
        self.0.answer(request.clone());
    }

    fn read(&self, ranges: Vec<ObjectRange>, _: &dyn Fn() -> bool) -> Option<Result<Vec<Bytes>, ReadError>> {
        let read = |it: &ObjectRange| {
            self.1.fetch_add(it.size() as usize, Relaxed);
            read_at(&File::open(&it.url).unwrap(), it.range.start, it.size() as usize).unwrap().into()
        };
        Some(Ok(ranges.iter().map(read).collect()))
    }
}

impl Carrier for NoWire {
    fn ask(&self, _: Peer, _: &Request, _: &dyn Fn() -> bool) -> Option<Reply> {
        None
    }

    fn tell(&self, _: Peer, _: &Request) {}

    fn read(&self, _: Vec<ObjectRange>, _: &dyn Fn() -> bool) -> Option<Result<Vec<Bytes>, ReadError>> {
        None
    }
}

struct World {
    folder: tempfile::TempDir,
    is_read_only: bool,
    /// Whether the source's files pass for objects.
    is_bucket: bool,
    /// Otherwise the command gets copies.
    is_lent: bool,
    /// A file whose next copy in the store gets other bytes, with no sign of that in its stamp.
    lost_write: parking_lot::Mutex<Option<&'static str>>,
}

impl World {
    fn new(is_read_only: bool) -> Self {
        let world = Self {
            folder: tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
            is_read_only,
            is_bucket: false,
            is_lent: true,
            lost_write: Default::default(),
        };
        ["source", "outside", "host"].into_iter().for_each(|name| fs::create_dir(world.path(name)).unwrap());
        world
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn scan(&self, store: &Store) -> Snapshot {
        let (base, listing) = (self.path("source"), Listing::new(tempfile::tempfile().unwrap()));
        let walk = Glob::new(["**"], |_| false).unwrap().walk(&base, None);
        let body = |path: PathBuf, file: fs::Metadata| {
            let (url, etag) = (path.display().to_string(), Some(blake3::hash(&fs::read(&path).unwrap()).to_string()));
            match self.is_bucket {
                true => offshoot_blobs::Body::Object(ObjectRange { url, etag, range: 0..file.len() }, 0),
                false => offshoot_blobs::Body::File(file_identity(&file), 0),
            }
        };
        let matches = TreeReader::new(walk, FileForm::Tree, 0).map(|entry| {
            entry.map(|entry| Found {
                header: entry.header,
                body: if let Body::OnDisk(path, file) = entry.body { Some(body(path, file)) } else { None },
            })
        });
        let read = &|path: &Path, _, offset, len| read_at(&File::open(path)?, offset, len);
        let scan = Scan { base: &base, name: 0, store, listing: &listing, read, fail: |it| it, order_bytes_max: None };
        scan.run(matches).unwrap();
        listing.end();
        let content = match self.is_bucket {
            true => Content::Objects(Arc::new(move |path| Ok(format!("{}/{}", base.display(), path.escape_ascii())))),
            false => Content::Folder(base),
        };
        Snapshot { content, listing: listing.into() }
    }

    /// Gives how many bytes were fetched.
    fn run(&self, scope: &str, bytes_max: u64, command: impl FnOnce(&Path)) -> usize {
        let store = Store::new(&self.path("host"), scope.into(), Some(bytes_max));
        let [root, me] = [0, 1].map(|id| Peer { id, address: ([127, 0, 0, 1], 1).into() });
        let (snapshot, bytes) = (self.scan(&store), Arc::new(AtomicUsize::new(0)));
        let origin =
            Exchange::new(store.clone(), [root; 2], 0, Box::new(NoWire), Box::new(move |_| Ok(snapshot.clone())));
        let wire = Box::new(Wire(origin, bytes.clone()));
        let exchange = Arc::new(Exchange::new(store, [me, root], 0, wire, Box::new(|_| Err("not the root".into()))));
        let (place, work) = (self.path("engine/place"), self.path("engine/work"));
        fs::create_dir_all(&work).unwrap();
        let purpose = match () {
            () if self.is_read_only => Purpose::Shared,
            () if self.is_lent => Purpose::Lent,
            () => Purpose::Copied,
        };
        let mut checkout = Checkout::make(&exchange, 7, &place, purpose, &|| true).unwrap();
        let lost = self.lost_write.lock().take().map(|name| place.join("tree/files").join(name));
        lost.iter().for_each(|file| edit_unseen(file, &mut Rng::with_seed(1)).unwrap());
        let hand_over = if self.is_lent { Checkout::lend } else { Checkout::give };
        let handed = checkout.conclude().and_then(|()| hand_over(&mut checkout, &work));
        assert_eq!(handed.is_err(), lost.is_some());
        let (got, expected) = (describe(&work, false), describe(&self.path("source"), self.is_read_only));
        for path in got.keys().chain(expected.keys()).filter(|_| lost.is_none()) {
            assert_eq!(got.get(path), expected.get(path), "{path:?}");
        }
        command(&work);
        let outside = describe(&self.path("outside"), false);
        if self.is_lent {
            checkout.reclaim().unwrap();
        }
        checkout.keep().unwrap();
        assert_eq!(describe(&self.path("outside"), false), outside);
        remove_tree(&self.path("engine")).unwrap();
        exchange.trim_store();
        bytes.load(Relaxed)
    }

    /// Makes one random change somewhere in `top`, if that is possible.
    fn change(&self, top: &Path, dice: &mut Rng) -> io::Result<()> {
        let all = paths_in(top);
        let old = dice.choice(&all).cloned().unwrap_or(top.join("none"));
        let folder =
            dice.choice(&all).and_then(|it| if is_folder(it) { Some(&**it) } else { it.parent() }).unwrap_or(top);
        let new = folder.join(dice.choice(["a", "a.b", "a0", "b", "c", "d", "e", "f"]).unwrap());
        let len = dice.choice([0, 1, 10, 10, 5000, 5000, 256 << 10, 700_000]).unwrap();
        match dice.u8(..16) {
            0..=2 => fs::create_dir(new),
            3..=6 => write_at(&File::create_new(new)?, dice.choice([0, 0, 0, 1 << 20]).unwrap(), &noise(len, dice)),
            7 => symlink(Path::new("nowhere"), &new),
            8 => fs::hard_link(old, new),
            9 => fs::rename(old, new),
            10 => remove_tree(&old),
            11 => set_modified(&old, dice.i64(0..1 << 60)),
            _ if old.is_symlink() => Ok(()),
            12 => set_file_mode(&old, 0o700 | dice.u32(..0o100)),
            13 if *top != self.path("source") => {
                let moved = self.path("outside").join(dice.u64(..).to_string());
                fs::rename(&old, &moved).and_then(|()| symlink(&moved, &old))
            }
            _ => edit_unseen(&old, dice),
        }
    }
}

fn noise(len: usize, dice: &mut Rng) -> Vec<u8> {
    let mut bytes = vec![0; len];
    dice.fill(&mut bytes);
    bytes
}

/// Keeps the size and the time.
fn edit_unseen(file: &Path, dice: &mut Rng) -> io::Result<()> {
    let before = file_identity(&file.metadata()?);
    let bytes = noise(before.size.min(8) as usize, dice);
    write_at(&File::options().write(true).open(file)?, dice.u64(..=before.size - bytes.len() as u64), &bytes)?;
    set_modified(file, before.modified_ns)
}

fn is_folder(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_dir())
}

fn paths_in(folder: &Path) -> Vec<PathBuf> {
    let mut own = Vec::from_iter(folder.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path()));
    own.sort();
    let below = Vec::from_iter(own.iter().filter(|it| is_folder(it)).flat_map(|it| paths_in(it)));
    [own, below].concat()
}

fn describe(top: &Path, as_read_only: bool) -> BTreeMap<PathBuf, String> {
    let mut first_names = HashMap::new();
    let describe = |path: PathBuf| {
        let (found, name) = (path.symlink_metadata().unwrap(), path.strip_prefix(top).unwrap().to_owned());
        let (identity, mode) = (file_identity(&found), file_mode(&found));
        let rest = if found.is_symlink() {
            format!("to {:?}", path.read_link().unwrap())
        } else if found.is_dir() {
            format!("{mode:o}")
        } else {
            let (first, hash) =
                (first_names.entry(identity.inode).or_insert(name.clone()), blake3::hash(&fs::read(&path).unwrap()));
            format!("{:o} {first:?} {hash}", if as_read_only { mode & !0o222 } else { mode })
        };
        (name, format!("{} {rest}", identity.modified_ns))
    };
    paths_in(top).into_iter().map(describe).collect()
}

#[test]
fn a_checkout_is_a_copy_of_its_source() {
    const THREADS: u64 = 5;
    let seeds = std::env::var("SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    let check = |seed: u64| {
        let (mut world, dice) =
            (World { is_bucket: seed % 4 > 1, ..World::new(seed % 2 == 1) }, &mut Rng::with_seed(seed));
        for round in 0..12 {
            world.is_lent = world.is_read_only || round < 8;
            (0..if round == 0 { 60 } else { dice.u8(..8) }).for_each(|_| _ = world.change(&world.path("source"), dice));
            world.run("", u64::MAX, |work| (0..dice.u8(..6)).for_each(|_| _ = world.change(work, dice)));
            (0..dice.u8(..4)).for_each(|_| _ = world.change(&world.path("host"), dice));
        }
    };
    // A panic's message has its thread's name.
    for first in (0..seeds).step_by(THREADS as usize) {
        std::thread::scope(|scope| {
            for seed in first..seeds.min(first + THREADS) {
                let thread = std::thread::Builder::new().name(format!("seed {seed}"));
                thread.spawn_scoped(scope, move || check(seed)).unwrap();
            }
        });
    }
}

/// 600 files of 5,000 bytes, and one of 3 MB.
fn project(is_read_only: bool, dice: &mut Rng) -> World {
    let world = World::new(is_read_only);
    for number in 0..600 {
        fs::create_dir_all(world.path(&format!("source/{}", number / 20))).unwrap();
        fs::write(world.path(&format!("source/{}/{number}", number / 20)), noise(5000, dice)).unwrap();
    }
    fs::write(world.path("source/tool"), noise(3_000_000, dice)).unwrap();
    world
}

#[test]
fn only_new_content_is_fetched() {
    const LISTING: usize = 50_000;
    for is_read_only in [false, true] {
        let dice = &mut Rng::with_seed(1);
        let world = project(is_read_only, dice);
        let run = || world.run("", u64::MAX, |work| fs::write(work.join("3/output"), "x").unwrap());
        assert!(run() > 6_000_000);
        assert!(run() < 1000);
        paths_in(&world.path("source")).iter().for_each(|path| set_modified(path, 5).unwrap());
        assert!(run() < LISTING);
        for name in ["source/7", "source/tool"] {
            fs::rename(world.path(name), world.path(name).with_extension("moved")).unwrap();
        }
        assert!(run() < LISTING);
        edit_unseen(&world.path("source/tool.moved"), dice).unwrap();
        assert!((100_000..600_000).contains(&run()));
    }
}

#[test]
fn a_write_that_the_disk_has_lost_reaches_no_command() {
    let mut world = World { is_lent: false, ..project(false, &mut Rng::with_seed(4)) };
    world.run("", u64::MAX, |_| {});
    for (time, name, is_lent) in [(1, "3/60", false), (2, "tool", false), (3, "3/60", true)] {
        *world.lost_write.lock() = Some(name);
        // A new time has it stamped anew.
        set_modified(&world.path("source").join(name), time).unwrap();
        world.run("", u64::MAX, |_| {});
        world.is_lent = is_lent;
        let run = || world.run("", u64::MAX, |_| {});
        assert!((5000..600_000).contains(&run()) && run() < 1000);
    }
}

#[test]
fn nothing_that_is_done_to_copies_reaches_the_store() {
    let world = World { is_lent: false, ..project(false, &mut Rng::with_seed(4)) };
    write_at(&File::create_new(world.path("source/sparse")).unwrap(), 64 << 20, b"end").unwrap();
    let mut held = None;
    world.run("", u64::MAX, |work| {
        assert!(work.join("sparse").metadata().unwrap().blocks() < 1000);
        held = File::options().write(true).open(work.join("tool")).ok();
        remove_tree(&work.join("3")).unwrap();
    });
    let fetched = world.run("", u64::MAX, |work| {
        write_at(&held.unwrap(), 0, b"edited").unwrap();
        assert!(describe(work, false) == describe(&world.path("source"), false));
    });
    assert!(fetched < 1000);
}

#[test]
fn a_deletion_of_the_store_that_is_under_way_reaches_no_command() {
    for is_read_only in [false, true] {
        let world = project(is_read_only, &mut Rng::with_seed(3));
        world.run("", u64::MAX, |_| {});
        let folders = paths_in(&world.path("host")).into_iter().filter(|path| is_folder(path));
        let opened = Vec::from_iter(folders.map(|folder| File::open(folder).unwrap()));
        let fetched = world.run("", u64::MAX, |work| {
            let before = describe(work, false);
            for folder in &opened {
                let paths = paths_in(format!("/proc/self/fd/{}", folder.as_raw_fd()).as_ref());
                paths.iter().for_each(|path| _ = fs::remove_file(path));
            }
            assert!(describe(work, false) == before);
        });
        assert!(fetched < 1000);
    }
}

#[test]
fn scopes_share_no_trees_but_one_limit() {
    let world = project(false, &mut Rng::with_seed(2));
    let is_fetched = |scope| world.run(scope, 20 << 20, |_| {}) > 6_000_000;
    assert_eq!(["a", "b", "a", "c", "a", "b"].map(is_fetched), [true, true, false, true, false, true]);
}
