//! Streams the files that `keep` and `keep_optional` choose, one requested batch at a time.

use super::emit::Version;
use super::links::{LinkCheck, Site};
use super::prefetch::Prefetch;
use super::{Attempt, KILLED, Reads, Step, failure};
use crate::Original;
use bytes::Bytes;
use offshoot_filetree::{Body, Entry, Found, Glob, TreeReader, braced_folder, locate, refuse_braces};
use offshoot_graph::{CommandEvent, CommandOutcome, CommandOutput, CommandSpec, FileHeader, FileKind, Piece};
use offshoot_os::supervise::open_beneath;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use tokio::runtime::Handle;

/// What a file costs in memory besides its header and body, so that a batch of empty files is bounded too.
const FILE_OVERHEAD_BYTES: usize = 3 * size_of::<Piece>();
/// Only an engine with memory to spare asks for this much at a time.
const READ_AHEAD_BYTES_MIN: usize = 512 << 10;
/// A smaller file isn't worth a descriptor in the spool.
const ORIGINAL_BYTES_MIN: u64 = 4 << 20;

pub struct Keep {
    pub all: Glob,
    /// Each glob that must match, with the exclusions.
    required: Vec<(Bytes, Glob)>,
    /// The files that this matches are `emit`'s to give.
    emitted: Glob,
}

struct Kept {
    reader: Prefetch,
    /// How much may be read ahead of what has been asked for.
    spare_bytes: usize,
    /// The attempt's folder, if its files were made in a container.
    beneath: Option<PathBuf>,
    left_out: Option<Glob>,
    links: Option<Box<LinkCheck>>,
    modes: Arc<super::modes::Modes>,
    /// How its one file must stay until it has been read.
    version: Option<Version>,
    /// The working folder, if nothing will change its files before they are removed.
    final_folder: Option<PathBuf>,
    /// The file that is next, or under way. It is found ahead, so that the end is known without a request.
    current: Option<Current>,
}

struct Current {
    header: FileHeader,
    /// What has yet to be sent before the body.
    start: Vec<Piece>,
    file: Option<File>,
    /// What is left of a body that was read ahead, in place of `file`.
    held: Bytes,
    original: Option<Arc<Original>>,
    sent: u64,
    length: u64,
}

impl Keep {
    pub fn new(spec: &CommandSpec, emitted: Glob) -> Step<Self> {
        let excludes = |glob: &&Bytes| glob.starts_with(b"!");
        // Written for a shell, it would match nothing without a word.
        let is_for_shell = |glob: &&Bytes| refuse_braces(glob).is_err();
        let optional = spec.keep_optional.iter().filter(is_for_shell).map(|glob| (glob, &spec.keep_optional));
        let required =
            spec.keep.iter().map(|glob| (glob, &spec.keep)).chain(optional).filter(|(glob, _)| !excludes(glob));
        let alone = |(glob, list): (&Bytes, &Vec<Bytes>)| {
            Ok((glob.clone(), Glob::kept(list.iter().filter(excludes).chain([glob]))?))
        };
        let keep = || {
            Ok(Self {
                all: Glob::kept_by_any([&spec.keep, &spec.keep_optional])?,
                required: required.map(alone).collect::<Result<_, String>>()?,
                emitted,
            })
        };
        keep().map_err(CommandOutcome::Failed)
    }

    /// Follows a command's exit. Unless it is salvaged, nothing is sent if a required glob has no match.
    pub async fn collect(self, attempt: &Attempt, site: Site, result: &Step<i64>, reads: &mut Reads) -> Step<()> {
        let (spec, Self { all, required, emitted }) = (&attempt.spec, self);
        let has_succeeded = attempt.has_succeeded(result);
        let owes_files = has_succeeded || result.is_ok() && attempt.has_finished_work.load(Ordering::Relaxed);
        let (work, mut matched) = (&site.work, Ok(()));
        if attempt.has_container() && work.is_symlink() {
            return Err(CommandOutcome::Failed("it has put a link in the place of its working folder".into()));
        }
        if owes_files && !required.is_empty() && !attempt.abandoned.initialized() {
            let (work, kept, mut required) = (work.clone(), spec.keep.clone(), required);
            let missing = attempt
                .resources
                .on_disk(move || {
                    let is_name = |text: &[u8]| {
                        braced_folder(text).is_some_and(|it| work.join(offshoot_os::path_from_bytes(it)).is_dir())
                    };
                    required.retain(|(text, _)| kept.contains(text) || !is_name(text));
                    unmatched(&required, &work)
                })
                .await
                .map_err(uncollected)?;
            let advice = if has_succeeded { "" } else { r#". Give a step that only tidies up `when: "always"`"# };
            matched = missing.map_or(Ok(()), |why| Err(CommandOutcome::Failed(why + advice)));
        }
        let is_read = spec.read[CommandOutput::Files as usize] && (matched.is_ok() || spec.salvage);
        if !is_read || spec.keep.is_empty() && spec.keep_optional.is_empty() {
            return matched;
        }
        attempt.check_inputs_early(true).await?;
        let reader = TreeReader::new(all.walk(work, None), spec.kept_form, attempt.origin);
        // What a failed command has left is given as it is.
        let links = result.is_ok().then(|| LinkCheck::new(attempt, &site, [all, emitted.clone()]));
        send(attempt, reader, &site, links, Some(emitted), None, reads).await.and(matched)
    }
}

fn uncollected(error: io::Error) -> CommandOutcome {
    failure("the files to keep could not be collected", error)
}

/// Names the globs that match nothing, if there are any.
fn unmatched(required: &[(Bytes, Glob)], work: &Path) -> io::Result<Option<String>> {
    let (mut names, mut hint) = (Vec::new(), "If that may be, use `keep_optional`");
    'globs: for (text, glob) in required {
        let mut has_met_link = false;
        for found in glob.walk(work, None) {
            let found = found?;
            if satisfies(&found, text) {
                continue 'globs;
            }
            has_met_link |= found.metadata.is_symlink();
        }
        names.push(format!("`{}`", String::from_utf8_lossy(text)));
        if has_met_link {
            hint = "It never goes through a link: name the folder that the link leads to, or copy that with `cp -rL`";
        } else if text.contains(&b'{') {
            hint = "A glob has no `{a,b}`: list both";
        }
    }
    Ok((!names.is_empty())
        .then(|| format!("it left no file that matches {} of its `keep`. {hint}", names.join(" or "))))
}

/// `out/**` and `out/` also match `out` itself. But the first asks for something in it, and the second for a folder.
fn satisfies(found: &Found, glob: &[u8]) -> bool {
    let names = |path: &[u8]| path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b".")).count();
    let is_itself = |folder: &[u8]| !folder.windows(2).any(|pair| pair == b"**") && names(&found.path) <= names(folder);
    match (glob.strip_suffix(b"/**"), glob.strip_suffix(b"/")) {
        (Some(folder), _) => !is_itself(folder),
        (_, Some(folder)) => !is_itself(folder) || found.metadata.is_dir(),
        _ => true,
    }
}

pub async fn send(
    attempt: &Attempt,
    reader: TreeReader,
    Site { work, seen_at, .. }: &Site,
    links: Option<Box<LinkCheck>>,
    left_out: Option<Glob>,
    version: Option<Version>,
    reads: &mut Reads,
) -> Step<()> {
    // A file with a version is a snapshot, which no container sees.
    let beneath = work.parent().filter(|_| attempt.has_container() && version.is_none()).map(PathBuf::from);
    let final_folder = (version.is_none() && has_final_files(attempt)).then(|| work.clone());
    let (reader, spare_bytes) = (Prefetch::new(reader.leaving(seen_at.clone())), 0);
    let mut kept = Kept {
        reader,
        spare_bytes,
        beneath,
        links,
        left_out,
        version,
        final_folder,
        modes: attempt.modes.clone(),
        current: None,
    };
    kept = attempt.resources.on_disk(move || kept.find_next().map(|()| kept)).await.map_err(uncollected)?;
    // The middle of a large file is read while the core takes the part before it.
    let mut ahead = Bytes::new();
    while kept.current.is_some() {
        let bytes_max = reads.recv().await.ok_or(KILLED)?;
        let pieces;
        (kept, pieces) = if ahead.is_empty() {
            let read = move || kept.batch(bytes_max).map(|pieces| (kept, pieces));
            attempt.resources.on_disk(read).await.map_err(uncollected)?
        } else {
            (kept, vec![Piece::Data(ahead.split_to(ahead.len().min(bytes_max)))])
        };
        let give = async { attempt.emit(CommandEvent::Output { output: CommandOutput::Files, pieces }) };
        let is_in_middle = |it: &mut Current| it.start.is_empty() && it.length - it.sent > bytes_max as u64;
        let is_worth_it = ahead.is_empty() && bytes_max >= READ_AHEAD_BYTES_MIN;
        let Some(mut current) = kept.current.take_if(|it| is_worth_it && is_in_middle(it)) else {
            give.await;
            continue;
        };
        let read = move || {
            current
                .read(bytes_max)
                .map_err(|error| current.about(error))
                .map(|data| (Some(current), data.unwrap_or_default()))
        };
        (kept.current, ahead) =
            tokio::join!(biased; Box::pin(attempt.resources.on_disk(read)), give).0.map_err(uncollected)?;
    }
    Ok(())
}

/// Whether its folder is of no further use, and its files may outlast it without counting against a later command.
fn has_final_files(attempt: &Attempt) -> bool {
    let spec = &attempt.spec;
    let is_used_again = spec.worker || spec.shared || spec.step.is_some() || attempt.borrowed.get().is_some();
    let is_limited = spec.limits.memory.or(spec.limits.disk).is_some() || attempt.resources.own_disk.get().is_some();
    cfg!(unix) && !is_used_again && !is_limited
}

fn original_of(file: &File, folder: &Path) -> Option<Arc<Original>> {
    let (metadata, device) = (file.metadata().ok()?, |it: &std::fs::Metadata| offshoot_os::file_identity(it).device);
    let is_own = offshoot_os::name_count(&metadata) == 1 && device(&metadata) == device(&folder.metadata().ok()?);
    let free_bytes = offshoot_os::free_disk_bytes(folder).ok()?;
    is_own.then(|| Original::new(file, metadata.len(), free_bytes, Handle::current()))?
}

impl Kept {
    fn find_next(&mut self) -> io::Result<()> {
        self.current = None;
        let is_left_out = |entry: &Entry| {
            entry.header.kind != FileKind::Folder && self.left_out.iter().any(|glob| glob.matches(&entry.header.path))
        };
        let open = |path: &Path| self.beneath.as_ref().map_or_else(|| File::open(path), |it| open_beneath(it, path));
        let mut matches = std::iter::from_fn(|| self.reader.next(self.spare_bytes, open).transpose());
        let next = matches.find(|found| !found.as_ref().is_ok_and(|(entry, _)| is_left_out(entry)));
        let Some((mut entry, content)) = next.transpose()? else { return Ok(()) };
        if let Some(links) = self.links.as_ref().filter(|_| entry.header.kind == FileKind::Symlink) {
            links.check(&entry.header)?;
        }
        self.modes.restore(&mut entry.header);
        let mut current = Current {
            start: vec![entry.header.to_piece()],
            header: entry.header,
            file: None,
            held: Bytes::new(),
            original: None,
            sent: 0,
            length: 0,
        };
        match (entry.body, content) {
            (Body::Empty, _) => {}
            (Body::OnDisk(_, metadata), Some(content)) if content.len() as u64 == metadata.len() => {
                (current.length, current.held) = (metadata.len(), content);
            }
            (Body::OnDisk(path, metadata), _) => {
                let file = open(&path).map_err(|error| current.about(error))?;
                current.length = metadata.len() - current.header.layout.hole_bytes();
                let is_large = current.header.kind == FileKind::File && current.length >= ORIGINAL_BYTES_MIN;
                current.original =
                    self.final_folder.as_ref().filter(|_| is_large).and_then(|it| original_of(&file, it));
                current.file = Some(file);
            }
        }
        self.current = Some(current);
        Ok(())
    }

    fn batch(&mut self, bytes_max: usize) -> io::Result<Vec<Piece>> {
        let (mut pieces, mut room) = (Vec::new(), bytes_max);
        // A file with a version is looked at again once it has been read.
        self.spare_bytes = if bytes_max >= READ_AHEAD_BYTES_MIN && self.version.is_none() { bytes_max } else { 0 };
        while let Some(current) = &mut self.current {
            if !current.start.is_empty() {
                let cost = current.start.iter().map(Piece::size).sum::<usize>() + FILE_OVERHEAD_BYTES;
                if cost > room && !pieces.is_empty() {
                    break;
                }
                room = room.saturating_sub(cost);
                pieces.append(&mut current.start);
            }
            while let Some(data) = current.read(room).map_err(|error| current.about(error))? {
                room -= data.len();
                pieces.push(Piece::Data(data));
            }
            if current.sent < current.length {
                break;
            }
            if let Some((file, version)) = current.file.as_ref().zip(self.version)
                && version != Version::of(&file.metadata()?)
            {
                return Err(current.about(io::Error::other("it was changed after it was declared")));
            }
            pieces.push(Piece::FileEnd);
            self.find_next()?;
        }
        Ok(pieces)
    }
}

impl Current {
    /// More of the body, unless it has ended or there is no room.
    fn read(&mut self, room: usize) -> io::Result<Option<Bytes>> {
        let (place, run) = locate(&self.header.layout, self.sent);
        let length = run.min(self.length - self.sent).min(room as u64) as usize;
        if length > 0 && !self.held.is_empty() {
            self.sent += length as u64;
            return Ok(Some(self.held.split_to(length)));
        }
        let Some(file) = self.file.as_ref().filter(|_| length > 0) else { return Ok(None) };
        let data = offshoot_os::read_at(file, place, length)?;
        self.sent += length as u64;
        if data.len() < length {
            return Err(io::Error::other("it shrank while it was read"));
        }
        Ok(Some(match &self.original {
            Some(original) => original.excerpt(place, data),
            None => data.into(),
        }))
    }

    fn about(&self, error: io::Error) -> io::Error {
        io::Error::new(error.kind(), format!("{}: {error}", self.header.shown_path()))
    }
}
