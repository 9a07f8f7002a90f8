//! A run's reports and artifacts in the store. Every call blocks.
//!
//! The *manifest* has a line of JSON for each whole file, and travels as the log does. A file's body goes first, in parts
//! that are named by its hash, so whatever the store lists it can give. Small ones that are sent together share a *pack*.

use super::Report;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_run::folder::MANIFEST;
use offshoot_s3::{Object, wait};
use offshoot_storage::series::report_url;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

/// It is part of the format.
const PART_BYTES: u64 = 1 << 20;
const PARTS_AT_ONCE_MAX: usize = 16;
const PACKED_BYTES: Range<u64> = 1..PART_BYTES / 8;
/// The spaces after a line, which its sender fills with its place in a pack.
const ROOM_FOR_PLACE: usize = 56;

/// A line of the manifest. A later one with the same path replaces it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Attached {
    /// Below the state folder, with `/`.
    pub path: String,
    pub bytes: u64,
    hash: String,
    /// A pack's name, and its offset in that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    place: Option<(String, u64)>,
}

/// The one in a state folder.
pub struct Manifest {
    state: PathBuf,
    /// `None` whenever the file may end in a torn line.
    file: Option<File>,
}

impl Manifest {
    pub fn of(local_state: &Path) -> Self {
        Self { state: local_state.into(), file: None }
    }

    /// `name` is that of a whole file below the state folder.
    pub fn add(&mut self, name: &Path) -> io::Result<()> {
        let (bytes, hash) = measure(&File::open(self.state.join(name))?)?;
        let path = name.to_string_lossy().replace(std::path::MAIN_SEPARATOR, "/");
        let line = serde_json::to_string(&Attached { path, bytes, hash, place: None })?;
        let (mut file, start) = match self.file.take() {
            Some(file) => (file, ""),
            None => {
                (offshoot_os::private_file_options().append(true).create(true).open(self.state.join(MANIFEST))?, "\n")
            }
        };
        file.write_all(format!("{start}{line}{:ROOM_FOR_PLACE$}\n", "").as_bytes())?;
        self.file = Some(file);
        Ok(())
    }

    /// What it names, sent or not, by path.
    pub fn files(&self) -> io::Result<BTreeMap<String, Attached>> {
        match fs::read(self.state.join(MANIFEST)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeMap::new()),
            lines => Ok(by_path(&lines?)),
        }
    }
}

fn by_path(lines: &[u8]) -> BTreeMap<String, Attached> {
    let files = lines.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
    files.map(|file: Attached| (file.path.clone(), file)).collect()
}

fn measure(file: impl Read) -> io::Result<(u64, String)> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(file)?;
    Ok((hasher.count(), hasher.finalize().to_hex()[..32].into()))
}

impl Attached {
    /// Those that the store has, by path.
    pub fn all(state: &str) -> io::Result<BTreeMap<String, Self>> {
        let mut lines = Vec::new();
        Report::Manifest.fetch(state, &mut lines).map(|_| by_path(&lines))
    }

    /// Each step blocks.
    pub fn read(self, state: String, range: Range<u64>) -> impl Iterator<Item = io::Result<Bytes>> + Send {
        (range.start / PART_BYTES..range.end.div_ceil(PART_BYTES)).map(move |number| {
            let Range { start, end } = self.extent(number);
            let part = match &self.place {
                None => wait(part(&state, &self.hash, number)?.read()),
                Some((pack, at)) => {
                    wait(part(&state, pack, 0)?.read_range(*at..at + self.bytes, None)).map(|(_, body)| Some(body))
                }
            };
            let part = part.map_err(io::Error::other)?.filter(|part| part.len() as u64 == end - start);
            let part = part.ok_or_else(|| io::Error::other(format!("the store lacks a part of `{}`", self.path)))?;
            Ok(part.slice((range.start.max(start) - start) as usize..(range.end.min(end) - start) as usize))
        })
    }

    fn extent(&self, part: u64) -> Range<u64> {
        part * PART_BYTES..self.bytes.min((part + 1) * PART_BYTES)
    }

    /// `None` if it has been removed or replaced, or a power loss has spoilt it.
    fn open(&self, local_state: &Path) -> io::Result<Option<File>> {
        let file = match File::open(local_state.join(&self.path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        Ok((measure(&file)?.1 == self.hash).then_some(file))
    }
}

fn part(state: &str, hash: &str, number: u64) -> io::Result<Object> {
    Object::parse(report_url(state, &format!("bodies/{hash}.{number}"))).map_err(io::Error::other)
}

/// Sends the files that these lines name. A line whose file is gone becomes blank. Each keeps its length.
pub(super) async fn send_bodies(lines: &mut [u8], local_state: &Path, state: &str) -> io::Result<()> {
    let (mut packs, mut room, mut others) = (Vec::<Vec<_>>::new(), 0, Vec::new());
    for line in lines.split_mut(|&byte| byte == b'\n') {
        match serde_json::from_slice::<Attached>(line) {
            Ok(file) if PACKED_BYTES.contains(&file.bytes) && line.ends_with(&[b' '; ROOM_FOR_PLACE]) => {
                if file.bytes > room {
                    packs.push(Vec::new());
                    room = PART_BYTES;
                }
                room -= file.bytes;
                packs.last_mut().expect("it has room").push((line, file));
            }
            Ok(file) => others.push((line, file)),
            Err(_) => line.fill(b' '),
        }
    }
    let parts = others.into_iter().flat_map(|(line, it)| -> Box<dyn Iterator<Item = _> + Send> {
        match it.open(local_state) {
            Ok(Some(file)) => Box::new((0..it.bytes.div_ceil(PART_BYTES)).map(move |number| {
                let Range { start, end } = it.extent(number);
                Ok((part(state, &it.hash, number)?, offshoot_os::read_at(&file, start, (end - start) as usize)?))
            })),
            Err(error) => Box::new([Err(error)].into_iter()),
            Ok(None) => {
                line.fill(b' ');
                Box::new(std::iter::empty())
            }
        }
    });
    let packs = packs.into_iter().map(|members| pack(members, local_state, state));
    let send = async |part: io::Result<(Object, Vec<u8>)>| {
        let (object, data) = part?;
        object.write([data.into()]).await.map_err(io::Error::other)
    };
    stream::iter(packs.chain(parts)).map(send).buffer_unordered(PARTS_AT_ONCE_MAX).try_collect().await
}

/// Gives each line its place. A pack is named as a file of its content would be.
fn pack(members: Vec<(&mut [u8], Attached)>, local_state: &Path, state: &str) -> io::Result<(Object, Vec<u8>)> {
    let (mut data, mut packed) = (Vec::new(), Vec::new());
    for (line, attached) in members {
        line.fill(b' ');
        let Some(file) = attached.open(local_state)? else { continue };
        let at = data.len() as u64;
        data.extend(offshoot_os::read_at(&file, 0, attached.bytes as usize)?);
        packed.push((line, attached, at));
    }
    let (_, name) = measure(&data[..])?;
    for (line, attached, at) in packed {
        serde_json::to_writer(line, &Attached { place: Some((name.clone(), at)), ..attached })?;
    }
    Ok((part(state, &name, 0)?, data))
}
