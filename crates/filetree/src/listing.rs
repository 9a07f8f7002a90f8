//! Lists a folder, or only the names in it that a glob could match.
//!
//! A program may read one large folder with a glob for each item. So plain names are looked up, and for patterns with a
//! fixed start the folder's sorted names are kept from one walk to the next, for as long as the folder is unchanged.

use offshoot_os::{FileIdentity, file_identity, os_str_bytes, path_from_bytes};
use std::fs::{self, FileType};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime};

/// For all folders together. It holds about 400,000 short names.
const KEPT_BYTES_MAX: usize = 8 << 20;
const KEPT_FOLDERS_MAX: usize = 8;
/// A smaller folder is listed about as fast as it is looked up.
const KEPT_NAMES_MIN: usize = 256;
/// File systems round times, by up to this much. A folder that changed more lately may change again with no sign of it.
const SETTLING_TIME: Duration = Duration::from_secs(2);

/// The last to be used comes last. `None` is a folder with too many names.
static KEPT: Mutex<Vec<(FileIdentity, Option<Arc<Names>>)>> = Mutex::new(Vec::new());

/// Which entries of a folder could matter to a glob.
pub(crate) enum Wanted<'a> {
    All,
    Named(Vec<&'a [u8]>),
    Starting(&'a [u8]),
}

type Entries<'a> = Box<dyn Iterator<Item = io::Result<(Vec<u8>, FileType)>> + 'a>;

/// At least the wanted ones, in any order.
pub(crate) fn entries<'a>(folder: &'a Path, wanted: Wanted) -> io::Result<Entries<'a>> {
    let names = match wanted {
        Wanted::All => None,
        Wanted::Named(names) => Some(names.into_iter().map(Vec::from).collect()),
        Wanted::Starting(start) => kept_names(folder)?.and_then(|names| names.starting(start)),
    };
    let Some(names) = names else {
        let describe = |entry: fs::DirEntry| Ok((os_str_bytes(&entry.file_name()).into(), entry.file_type()?));
        return Ok(Box::new(fs::read_dir(folder)?.map(move |entry| describe(entry?))));
    };
    let look_up = |name: Vec<u8>| match folder.join(path_from_bytes(&name)).symlink_metadata() {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidFilename) => None,
        found => Some(found.map(|found| (name, found.file_type()))),
    };
    Ok(Box::new(names.into_iter().filter_map(look_up)))
}

fn kept_names(folder: &Path) -> io::Result<Option<Arc<Names>>> {
    let metadata = fs::metadata(folder)?;
    if !metadata
        .modified()
        .is_ok_and(|time| SystemTime::now().duration_since(time).is_ok_and(|age| age > SETTLING_TIME))
    {
        return Ok(None);
    }
    let identity = file_identity(&metadata);
    let lock = || KEPT.lock().unwrap_or_else(PoisonError::into_inner);
    let known = lock().iter().find(|(known, _)| *known == identity).map(|(_, names)| names.clone());
    let names = known.map_or_else(|| Names::of(folder).map(|names| names.map(Arc::new)), Ok)?;
    if names.as_ref().is_none_or(|names| names.places.len() >= KEPT_NAMES_MIN) {
        let mut kept = lock();
        kept.retain(|(known, _)| *known != identity);
        kept.push((identity, names.clone()));
        while kept.len() > KEPT_FOLDERS_MAX
            || kept.iter().flat_map(|it| &it.1).map(|it| it.bytes()).sum::<usize>() > KEPT_BYTES_MAX
        {
            kept.remove(0);
        }
    }
    Ok(names)
}

#[derive(Default)]
struct Names {
    /// Each is followed by a zero.
    text: Vec<u8>,
    /// Where each starts, in the order of the names.
    places: Vec<u32>,
}

impl Names {
    fn of(folder: &Path) -> io::Result<Option<Self>> {
        let (mut names, mut places) = (Self::default(), Vec::new());
        for entry in fs::read_dir(folder)? {
            places.push(names.text.len() as u32);
            names.text.extend(os_str_bytes(&entry?.file_name()).iter().chain(&[0]));
            if names.text.len() + size_of_val(&places[..]) > KEPT_BYTES_MAX {
                return Ok(None);
            }
        }
        places.sort_unstable_by_key(|&place| names.at(place));
        names.places = places;
        names.text.shrink_to_fit();
        names.places.shrink_to_fit();
        Ok(Some(names))
    }

    fn bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.places[..])
    }

    fn at(&self, place: u32) -> &[u8] {
        self.text[place as usize..].split(|&byte| byte == 0).next().unwrap_or_default()
    }

    /// `None` if they are so many that listing the folder is as quick.
    fn starting(&self, start: &[u8]) -> Option<Vec<Vec<u8>>> {
        let from = &self.places[self.places.partition_point(|&place| self.at(place) < start)..];
        let found = &from[..from.partition_point(|&place| self.at(place).starts_with(start))];
        (found.len() <= self.places.len() / 8).then(|| found.iter().map(|&place| self.at(place).into()).collect())
    }
}
