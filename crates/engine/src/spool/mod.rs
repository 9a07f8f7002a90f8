//! Stream data on disk, one page a file. Any number of threads may use it at once.
//!
//! The file of a dropped page is written over by a later one, which costs the system no new blocks or cache pages.
//! So disk use never passes the most that was live at once, and it falls when few pages are left.
//!
//! Bytes that were read from a command's finished file aren't written again: their pages keep that file open.

mod page;

use offshoot_core::{Digests, PagePart};
use offshoot_graph::Piece;
use page::Seal;
use parking_lot::{Mutex, RwLock};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

/// The spare files that an empty spool keeps: a window's worth, which is how pages are often dropped.
const SPARE_BYTES_MIN: u64 = 32 << 20;
/// Items are dropped whole, and the next one soon takes their place.
const SPARES_A_PAGE: u64 = 4;
const SPARE_FILES_MAX: usize = 256;
/// With less free than this, the engine is short of disk.
const FREE_BYTES_MIN: u64 = 256 << 20;

/// The spool leaves a quarter of its own size free on its disk, up to this much.
const HEADROOM_BYTES_MAX: u64 = 1 << 30;

pub struct Spool {
    folder: PathBuf,
    state: Mutex<State>,
    /// Shared by the writes that are under way.
    closed: RwLock<bool>,
}

#[derive(Default)]
struct State {
    pages: HashMap<u64, (u64, Seal)>,
    page_bytes: u64,
    spares: Vec<Slot>,
    files_made: u64,
    room: Room,
    /// Whether it has ever crowded its disk. It then keeps no spare files, since others need their room.
    has_crowded: bool,
}

/// A file, and how much it holds.
struct Slot {
    number: u64,
    bytes: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Room {
    #[default]
    Unknown,
    Enough,
    Short,
}

impl Spool {
    /// The folder is made when the first page is written.
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, state: Mutex::default(), closed: RwLock::new(false) }
    }

    /// Whether the page was saved.
    pub fn write(&self, page: u64, pieces: &[Piece]) -> bool {
        let closed = self.closed.read();
        if *closed {
            return false;
        }
        if self.crowds_its_disk() {
            self.state.lock().has_crowded = true;
            self.remove_spares();
            return false;
        }
        let slot = self.take_slot();
        let written = self.write_to(&slot, pieces).or_else(|_| {
            // The spare files may be what fills the disk.
            self.remove_spares();
            offshoot_os::create_private_dir(&self.folder)?;
            self.write_to(&slot, pieces)
        });
        let is_saved = written.is_ok();
        match written {
            Ok(seal) => {
                let mut state = self.state.lock();
                state.page_bytes += seal.bytes;
                state.pages.insert(page, (slot.number, seal));
            }
            Err(ref error) => {
                // Asked while the spool still holds its room, which tells a service's root why it may have to end.
                offshoot_os::is_disk_full(error);
                _ = fs::remove_file(self.path(slot.number));
            }
        }
        is_saved
    }

    /// `None` if the page is missing or damaged.
    pub fn read(&self, page: u64, part: &PagePart, digests: &mut Digests) -> Option<Vec<Piece>> {
        let (number, seal) = self.state.lock().pages.get(&page)?.clone();
        let file = File::open(self.path(number)).ok()?;
        page::read(|offset, length| offshoot_os::read_at(&file, offset, length).ok(), &seal, part, digests)
    }

    /// Forgets a page without touching the disk. It gives the files that the caller is to [`Self::remove`].
    pub fn forget(&self, page: u64) -> Vec<u64> {
        let mut state = self.state.lock();
        let Some((number, Seal { bytes, .. })) = state.pages.remove(&page) else { return Vec::new() };
        state.page_bytes -= bytes;
        state.spares.push(Slot { number, bytes });
        let mut spare_bytes: u64 = state.spares.iter().map(|spare| spare.bytes).sum();
        let mut files = Vec::new();
        let files_max = if state.has_crowded { 0 } else { SPARE_FILES_MAX };
        while state.spares.len() > files_max || spare_bytes > SPARE_BYTES_MIN + state.page_bytes * SPARES_A_PAGE {
            let spare = state.spares.pop().expect("there are too many");
            spare_bytes -= spare.bytes;
            files.push(spare.number);
        }
        files
    }

    pub fn remove(&self, files: Vec<u64>) {
        files.into_iter().for_each(|number| _ = fs::remove_file(self.path(number)));
    }

    fn remove_spares(&self) {
        let spares = std::mem::take(&mut self.state.lock().spares);
        self.remove(spares.iter().map(|spare| spare.number).collect());
    }

    pub fn free_disk_bytes(&self) -> Option<u64> {
        offshoot_os::free_disk_bytes(&self.folder).ok()
    }

    /// True once, when a disk that had room runs short. One that was short from the start doesn't count, or engines
    /// that share it would pass their work on for ever.
    pub fn has_run_short(&self, free: u64) -> bool {
        let mut state = self.state.lock();
        let before = state.room;
        if before != Room::Short {
            let needed = if before == Room::Unknown { 2 * FREE_BYTES_MIN } else { FREE_BYTES_MIN };
            state.room = if free < needed { Room::Short } else { Room::Enough };
        }
        (before, state.room) == (Room::Enough, Room::Short)
    }

    /// Waits for the writes under way and refuses more, so that the folder can be removed for good.
    pub fn close(&self) {
        *self.closed.write() = true;
    }

    /// Outputs may share the disk, and can't wait for room. A refused page has the core drop what it can make again.
    fn crowds_its_disk(&self) -> bool {
        let headroom = (self.state.lock().page_bytes / 4).min(HEADROOM_BYTES_MAX);
        self.free_disk_bytes().is_some_and(|free| free < headroom)
    }

    fn take_slot(&self) -> Slot {
        let mut state = self.state.lock();
        state.spares.pop().unwrap_or_else(|| {
            state.files_made += 1;
            Slot { number: state.files_made, bytes: 0 }
        })
    }

    fn write_to(&self, slot: &Slot, pieces: &[Piece]) -> io::Result<Seal> {
        let mut file = File::options().write(true).create(true).truncate(false).open(self.path(slot.number))?;
        let seal = page::write(&mut file, pieces)?;
        if seal.bytes < slot.bytes {
            file.set_len(seal.bytes)?;
        }
        Ok(seal)
    }

    fn path(&self, number: u64) -> PathBuf {
        self.folder.join(number.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_commands::Original;
    use std::sync::Arc;

    pub fn whole() -> PagePart {
        PagePart::new(std::iter::once(0..u64::MAX))
    }

    fn random_page(random: &mut fastrand::Rng) -> Vec<Piece> {
        let piece = |random: &mut fastrand::Rng| match random.u8(..6) {
            0 => Piece::FileEnd,
            1 => offshoot_graph::FileHeader::plain(vec![random.u8(..); 20]).to_piece(),
            2 => Piece::Data(vec![random.u8(..); random.usize(1..400_000)].into()),
            _ => Piece::Data(vec![random.u8(..); random.usize(1..300)].into()),
        };
        (0..random.usize(1..12)).map(|_| piece(random)).collect()
    }

    #[test]
    fn it_agrees_with_a_map_and_gives_its_disk_back() {
        let folder = tempfile::tempdir().unwrap();
        let spool = Spool::new(folder.path().join("spool"));
        let (mut random, mut model) = (fastrand::Rng::with_seed(1), Vec::new());
        let drop_page = |page| spool.remove(spool.forget(page));
        for page in 0..300 {
            model.push((page, random_page(&mut random)));
            assert!(spool.write(page, &model.last().unwrap().1));
            if random.bool() {
                let (page, pieces) = model.swap_remove(random.usize(..model.len()));
                assert_eq!(spool.read(page, &whole(), &mut Digests::default()), Some(pieces));
                drop_page(page);
                assert_eq!(spool.read(page, &whole(), &mut Digests::default()), None);
            }
        }
        for (page, pieces) in model {
            assert_eq!(spool.read(page, &whole(), &mut Digests::default()), Some(pieces));
            drop_page(page);
        }
        let sizes = fs::read_dir(&spool.folder).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len());
        assert!(sizes.sum::<u64>() <= SPARE_BYTES_MIN);
    }

    #[test]
    fn bytes_stay_in_their_original_if_the_quota_allows_and_a_change_to_it_is_noticed() {
        const LENGTH: usize = 300_000;
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let body = Vec::from_iter((0..LENGTH).map(|at| (at % 251) as u8));
        let (folder, file) = (tempfile::tempdir().unwrap(), tempfile::tempfile().unwrap());
        offshoot_os::write_at(&file, 0, &body).unwrap();
        let spool = Spool::new(folder.path().join("spool"));
        let open = |quota: usize, free: usize| {
            Original::set_spool_quota(quota as u64);
            Original::new(&file, LENGTH as u64, free as u64, runtime.handle().clone())
        };
        assert!(open(7 * LENGTH, 8 * LENGTH).or(open(8 * LENGTH, 7 * LENGTH)).is_none());
        let original = open(8 * LENGTH, 8 * LENGTH).unwrap();
        let around = |middle| [Piece::Data("a".into()), Piece::Data(middle), Piece::FileEnd, Piece::Data("z".into())];
        assert!(spool.write(1, &around(original.excerpt(1000, body[1000..].into()).slice(7..200_007))));
        let read = || spool.read(1, &whole(), &mut Digests::default());
        assert_eq!(read().unwrap(), around(body[1007..201_007].to_vec().into()));
        assert!(spool.state.lock().page_bytes < 1000);

        offshoot_os::write_at(&file, 5000, b"changed").unwrap();
        assert_eq!(read(), None);
        spool.forget(1);
        assert_eq!(Arc::strong_count(&original), 1);
    }

    #[test]
    #[ignore = "needs root"]
    #[cfg(target_os = "linux")]
    fn one_that_has_crowded_its_disk_gives_back_all_that_it_drops() {
        use std::io::Read;
        use std::process::{Command, Stdio};
        let folder = tempfile::tempdir().unwrap();
        let mut mount = Command::new("unshare");
        mount.args(["-m", "sh", "-ec", r#"mount -t tmpfs -o size=8m tmpfs "$0"; echo; cat"#]).arg(folder.path());
        let mut holder = mount.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let disk = PathBuf::from(format!("/proc/{}/root{}", holder.id(), folder.path().display()));

        let (spool, pieces) = (Spool::new(disk.join("spool")), [Piece::Data(vec![1; 200_000].into())]);
        let saved = Vec::from_iter((0..).take_while(|&page| spool.write(page, &pieces)));
        assert!(offshoot_os::free_disk_bytes(&disk).unwrap() < 2 << 20);
        saved.into_iter().for_each(|page| spool.remove(spool.forget(page)));
        assert_eq!(offshoot_os::free_disk_bytes(&disk).unwrap(), 8 << 20);
        holder.wait().unwrap();
    }

    #[test]
    fn a_page_that_cannot_be_written_is_not_saved() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let spool = Spool::new(file.path().join("spool"));
        assert!(!spool.write(1, &[Piece::FileEnd]));
        assert_eq!(spool.read(1, &whole(), &mut Digests::default()), None);
    }
}
