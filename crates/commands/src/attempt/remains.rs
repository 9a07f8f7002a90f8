//! What a failed command leaves for `offshoot shell`: its folders, and the surroundings of the step that failed.
//!
//! Masking can't recognise a key that was decrypted with a secret. So a file that has changed since a program with a secret
//! started is left out, whatever it holds. The root masks the rest.

use super::Attempt;
use super::attaching::Courier;
use bytes::Bytes;
use offshoot_graph::{AttachedFile, OnFailure};
use offshoot_os::{file_identity, name_count, time_of_last_change};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

pub const FOLDERS: [&str; 3] = ["work", "home", "tmp"];
const BYTES_MAX: u64 = 64 << 20;
/// The failure is known only afterwards.
const TIME_MAX: Duration = Duration::from_secs(1);
/// A folder this small is saved however busy the machine is.
const UNTIMED_BYTES: usize = 256 << 10;
const UNTIMED_ENTRIES: usize = 500;
/// Of an engine's failures that end the run only later.
const SPARE_FAILURES_MAX: usize = 4;
const DEPTH_MAX: usize = 64;
/// Files get their times from a clock that may be this far behind.
const CLOCK_TICK: Duration = Duration::from_millis(11);

#[derive(Serialize, Deserialize)]
pub struct Surroundings {
    /// Its script or arguments, for people to read.
    pub program: String,
    pub env: Vec<(String, Bytes)>,
    /// The variables that are missing from `env`.
    pub secrets: Vec<String>,
    pub image: Option<String>,
    /// Why some files are missing.
    pub gaps: Vec<String>,
}

impl Attempt {
    /// Call it just before any of its programs starts.
    pub(super) async fn note_launch(&self, step: usize) {
        let (spec, now) = (&self.spec, SystemTime::now());
        self.began.get_or_init(|| now);
        let has_secret = !spec.secrets.is_empty() && spec.env_of(step).iter().any(|it| spec.secrets.contains(&it.1));
        // An earlier attempt's step with a secret may have written these.
        let has_earlier_files = !spec.cache_folders.is_empty() || !spec.checkpoint_files.is_empty();
        if has_earlier_files && !spec.secrets.is_empty() {
            self.exposed.get_or_init(|| SystemTime::UNIX_EPOCH);
        }
        if has_secret && self.exposed.get().is_none() {
            let has_files = self.would_fail_run() && (spec.files || spec.shared || spec.mounted.is_some() || step > 0);
            let moment = if has_files { Box::pin(self.last_moment_of_inputs()).await } else { None };
            self.exposed.get_or_init(|| moment.unwrap_or(SystemTime::UNIX_EPOCH));
        }
    }

    /// A time by the scratch disk's own clock, which every later change is after. On a coarse disk, some earlier ones are too.
    async fn last_moment_of_inputs(&self) -> Option<SystemTime> {
        tokio::time::sleep(CLOCK_TICK).await;
        let (resources, guard, id) = (self.resources.clone(), self.guard.clone(), offshoot_os::random_id());
        let read_clock = move || {
            let probe = resources.workplace(&guard).ok()?.join(format!("clock-{id}"));
            let metadata = fs::File::create(&probe).and_then(|file| file.metadata());
            _ = fs::remove_file(probe);
            time_of_last_change(&metadata.ok()?)?.checked_sub(Duration::from_micros(1))
        };
        self.resources.on_disk(read_clock).await
    }

    fn would_fail_run(&self) -> bool {
        matches!(self.spec.on_last_failure, Some(OnFailure::EndRun | OnFailure::KeepGoing))
    }

    pub(super) async fn send_remains(&self, root: PathBuf, step: usize) {
        let is_one_too_many = self.spec.on_last_failure == Some(OnFailure::KeepGoing)
            && self.resources.spare_failures.fetch_add(1, Ordering::Relaxed) >= SPARE_FAILURES_MAX;
        if !self.would_fail_run() || is_one_too_many {
            return;
        }
        let (mut surroundings, deadline) = (self.surroundings(step), Instant::now() + TIME_MAX);
        let (began, exposed) = (self.began.get().copied(), self.exposed.get().copied());
        let send = move |courier: Courier| {
            let (first_names, gaps) = Default::default();
            let mut packer = Packer { root, began, exposed, deadline, room: BYTES_MAX, entries: 0, first_names, gaps };
            packer.pack(&courier).unwrap_or_else(|error| packer.note_gap(format!("saving them broke off: {error}")));
            surroundings.gaps = packer.gaps;
            let mut output = courier.begin(AttachedFile::Surroundings);
            serde_json::to_writer(&mut output, &surroundings).map_err(io::Error::from).and_then(|()| output.flush())
        };
        self.attach(send).await;
    }

    fn surroundings(&self, step: usize) -> Surroundings {
        let (spec, locale) = (&self.spec, self.resources.locale.get_or_init(offshoot_os::own_locale));
        let argv = step.checked_sub(1).map_or(&spec.argv, |later| &spec.later_steps[later]);
        let words = Vec::from_iter(argv.iter().map(|word| String::from_utf8_lossy(word)));
        let locale = locale.iter().filter(|_| spec.image.is_none()).map(|it| (it.0.clone(), it.1.clone().into()));
        let env = std::collections::BTreeMap::from_iter(locale.chain(spec.env_of(step)));
        let (secrets, env): (Vec<_>, _) = env.into_iter().partition(|(_, value)| spec.secrets.contains(value));
        Surroundings {
            program: if spec.scripts.contains(&step) { words[0].trim().into() } else { format!("{words:?}") },
            env,
            secrets: secrets.into_iter().map(|(name, _)| name).collect(),
            image: spec.image.as_ref().map(|image| image.reference.clone()),
            gaps: Vec::new(),
        }
    }
}

struct Packer {
    root: PathBuf,
    began: Option<SystemTime>,
    exposed: Option<SystemTime>,
    deadline: Instant,
    room: u64,
    entries: usize,
    /// Of the files that have several.
    first_names: HashMap<(u64, u64, u64, i64), PathBuf>,
    gaps: Vec<String>,
}

/// Fails from a time on.
struct Until<W> {
    deadline: Instant,
    written: usize,
    output: W,
}

fn too_late() -> io::Error {
    io::Error::other(format!("it may take only {TIME_MAX:?}"))
}

impl<W: Write> Write for Until<W> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        if self.written >= UNTIMED_BYTES && Instant::now() >= self.deadline {
            return Err(too_late());
        }
        self.output.write(data).inspect(|length| self.written += length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

fn has_changed_since(time: Option<SystemTime>, metadata: &Metadata) -> bool {
    time.is_some_and(|time| time_of_last_change(metadata).is_none_or(|changed| changed > time))
}

/// Some mounts give one inode number to several files.
fn version_of(file: &Metadata) -> (u64, u64, u64, i64) {
    let identity = file_identity(file);
    (identity.device, identity.inode, identity.size, identity.modified_ns)
}

fn append_link(
    archive: &mut tar::Builder<impl Write>,
    metadata: &Metadata,
    kind: tar::EntryType,
    name: &Path,
    target: &Path,
) -> io::Result<()> {
    let mut header = tar::Header::new_gnu();
    header.set_metadata(metadata);
    header.set_entry_type(kind);
    header.set_size(0);
    archive.append_link(&mut header, name, target)
}

impl Packer {
    /// Its inputs go first, since the rest can be made again from them.
    fn pack(&mut self, courier: &Courier) -> io::Result<()> {
        let output = Until { deadline: self.deadline, written: 0, output: courier.begin(AttachedFile::Folders) };
        let mut archive = tar::Builder::new(output);
        archive.follow_symlinks(false);
        archive.sparse(false);
        for wants_new in [false, true] {
            for folder in FOLDERS.map(Path::new) {
                if !self.root.join(folder).is_symlink() {
                    self.add_folder(&mut archive, folder, wants_new)?;
                }
            }
        }
        archive.into_inner()?.flush()
    }

    fn add_folder(&mut self, archive: &mut tar::Builder<impl Write>, folder: &Path, wants_new: bool) -> io::Result<()> {
        const UNREADABLE: &str = "some could not be read";
        let entries = fs::read_dir(self.root.join(folder)).ok().filter(|_| folder.iter().count() <= DEPTH_MAX);
        let Some(entries) = entries else {
            self.note_gap(UNREADABLE);
            return Ok(());
        };
        for entry in entries {
            self.entries += 1;
            if self.entries > UNTIMED_ENTRIES && Instant::now() >= self.deadline {
                return Err(too_late());
            }
            let entry = entry?;
            let (name, metadata) = (folder.join(entry.file_name()), entry.metadata()?);
            if metadata.is_dir() {
                if !wants_new && !has_changed_since(self.exposed, &metadata) {
                    archive.append_dir(&name, entry.path())?;
                }
                self.add_folder(archive, &name, wants_new)?;
            } else if has_changed_since(self.began, &metadata) != wants_new
                || !(metadata.is_file() || metadata.is_symlink())
            {
                continue;
            } else if has_changed_since(self.exposed, &metadata) {
                self.note_gap("what has changed since a step was given a secret isn't saved");
            } else if let Some(first) = self.first_names.get(&version_of(&metadata)) {
                append_link(archive, &metadata, tar::EntryType::Link, &name, first)?;
            } else if let Some(place) = metadata.is_symlink().then(|| self.place_of_target(&entry.path())).flatten() {
                let target = offshoot_filetree::way_between(&name, &place);
                append_link(archive, &metadata, tar::EntryType::Symlink, &name, &target)?;
            } else if metadata.len() > self.room {
                self.note_gap(format!("only {} MiB are saved", BYTES_MAX >> 20));
            } else if metadata.is_file() && fs::File::open(entry.path()).is_err() {
                self.note_gap(UNREADABLE);
            } else {
                self.room -= metadata.len();
                archive.append_path_with_name(entry.path(), &name)?;
                if metadata.is_file() && name_count(&metadata) > 1 {
                    self.first_names.insert(version_of(&metadata), name);
                }
            }
        }
        Ok(())
    }

    /// Where a link leads among the attempt's folders, if it does so by an absolute path. The copy is elsewhere.
    fn place_of_target(&self, link: &Path) -> Option<PathBuf> {
        let target = link.read_link().ok()?;
        let roots = [self.root.clone(), self.root.canonicalize().ok()?, crate::container::ATTEMPT_FOLDER.into()];
        let place = roots.iter().find_map(|root| target.strip_prefix(root).ok())?;
        (target.is_absolute() && FOLDERS.iter().any(|folder| place.starts_with(folder))).then(|| place.into())
    }

    fn note_gap(&mut self, why: impl Into<String>) {
        let why = why.into();
        self.gaps.extend((!self.gaps.contains(&why)).then_some(why));
    }
}
