//! Looks at a source's path before it starts, so that a `try` can catch that there is nothing to read.

use crate::SourceAccess;
use crate::remote::web;
use crate::tree::{LocalGlob, matches_of};
use offshoot_filetree::Walk;
use offshoot_graph::{Failure, Location};
use offshoot_state::encoding::key_of;
use offshoot_state::error::Result;
use offshoot_state::misses::{Miss, Sought};
use offshoot_state::own_folder::moved;
use offshoot_state::paths::{Finding, canonical_so_far, finding};
use offshoot_state::reads::aliases::Aliases;
use offshoot_state::reads::identities::{Identities, Look, came_or_went};
use offshoot_state::reads::pattern::{is_optional, no_match};
use offshoot_state::reads::unmatched::source_of;
use offshoot_state::reads::ways::unfollowed;
use offshoot_state::root::{Root, end_of_links};
use offshoot_treatment::{Fault, Input, Output, Start, Treatment, Want};
use parking_lot::Mutex;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub fn file(store: &Arc<dyn SourceAccess>, start: Start) -> Result<Box<dyn Treatment>> {
    let name = start.args[0].to_text();
    let missing = format!("can't read `{name}`: there is no such file or folder");
    let unreadable = format!("can't read `{name}`: it isn't a file that this user may read");
    look(store, start, false, [missing, unreadable], |root| {
        let path = root.locate_for_reading(start.args[0].as_bytes())?;
        let found = match path.metadata() {
            Ok(found) if !found.is_file() => Finding::Unreadable,
            found => finding(found.and_then(|_| offshoot_os::open_plain(&path)).map(drop)),
        };
        for part in possible_additions(&path) {
            if root.misses.is_hidden(&part, start.path)? {
                return Ok(Finding::Missing);
            }
        }
        Ok(found)
    })
}

/// What has been added may be a link on the way, or what the path leads to.
fn possible_additions(path: &Path) -> impl Iterator<Item = PathBuf> {
    path.ancestors().filter(|part| part.is_symlink()).filter_map(unfollowed).chain([canonical_so_far(path)])
}

/// For a resumed run. Fails if there is now something to read on disk that its own sinks haven't put there.
pub fn check_still_missing(root: &Root, sought: &Sought) -> Result<()> {
    let is_readable =
        |path: &Path| offshoot_state::confinement::check_path(path).is_ok() && offshoot_os::open_plain(path).is_ok();
    let is_foreign = |path: &Path| -> Result<bool> {
        possible_additions(path).try_fold(true, |all, it| Ok(all && !root.misses.is_added(&it)?))
    };
    match sought {
        Sought::Path(path) => {
            let path = moved(path);
            if is_readable(&path) && is_foreign(&path)? { came_or_went(path.display(), true) } else { Ok(()) }
        }
        Sought::Glob(glob) => {
            let (mut first, links) = (None, Links::default());
            let note = || links.note(root, glob.key());
            for found in glob.walk(root)?.into_iter().flat_map(|walk| links.of(walk)) {
                match found {
                    Ok(found) if found.metadata.is_file() && !is_readable(&found.on_disk) => return note(),
                    Ok(found) if first.is_none() && is_foreign(&found.on_disk)? => first = Some(found.on_disk),
                    Ok(_) => {}
                    Err(_) => return note(),
                }
            }
            first.map_or_else(note, |path| came_or_went(path.display(), true))
        }
    }
}

/// Those that a walk has come to.
#[derive(Default)]
struct Links(Arc<Mutex<Vec<PathBuf>>>);

impl Links {
    fn of(&self, walk: Walk) -> Walk {
        let links = self.0.clone();
        walk.telling_of_links(move |link| links.lock().push(link))
    }

    fn forget(&self) {
        self.0.lock().clear();
    }

    /// For a glob that has matched nothing.
    fn note(&self, root: &Root, glob: u64) -> Result<()> {
        Aliases::note(root, glob, std::mem::take(&mut *self.0.lock()))
    }
}

pub fn files(store: &Arc<dyn SourceAccess>, start: Start) -> Result<Box<dyn Treatment>> {
    let name = start.args[0].to_text();
    let unreadable = format!("can't read `{name}`: it leads to a file or folder that this user may not read");
    look(store, start, true, [no_match(&name), unreadable], |root| {
        let source = LocalGlob::new(root, start.args)?;
        let mut so_far = if is_optional(start.args) { Finding::Readable } else { Finding::Missing };
        let links = Links::default();
        for found in (!source.is_absent()).then(|| links.of(source.walk(None))).into_iter().flatten() {
            so_far = match found {
                Ok(found) if root.misses.is_hidden(&found.on_disk, start.path)? => continue,
                Ok(found) if found.metadata.is_file() => finding(offshoot_os::open_plain(&found.on_disk).map(drop)),
                found => finding(found.map(drop)),
            };
            links.forget();
            if so_far != Finding::Readable {
                break;
            }
        }
        if so_far == Finding::Missing {
            links.note(root, source.noted().key())?;
        }
        Ok(so_far)
    })
}

pub fn secret_url(store: &Arc<dyn SourceAccess>, start: Start) -> Result<Box<dyn Treatment>> {
    let (root, place) = (store.root()?, start.args[0].to_text());
    let is_absent = web::is_absent(web::secret_url(&(store.clone() as _), &place)?.as_str(), &place, &start)?;
    let look = Look::new(&start, place.clone(), false, Some(key_of(&web::secret_name(&place))), is_absent.into());
    let was_absent = look.note(root)?;
    let message = format!("can't read `{place}`: the server has no such page");
    Ok(Box::new(Report((was_absent != 0).then(|| Failure::new(start.name, &message, None)))))
}

/// The first finding is journalled, so that every attempt at this step gives it, and every other look must agree.
/// `messages` are for those that fail.
fn look(
    store: &Arc<dyn SourceAccess>,
    start: Start,
    is_glob: bool,
    messages: [String; 2],
    find: impl Fn(&Root) -> Result<Finding>,
) -> Result<Box<dyn Treatment>> {
    let given = start.args[0].as_bytes();
    let location = match Location::parse(given) {
        Ok(location) => location,
        Err(why) => return Ok(Box::new(Report(Some(Failure::new(start.name, &why, None))))),
    };
    if let Location::Object(url) = &location {
        offshoot_state::confinement::check_object(url)?;
        offshoot_state::remote::reach::check_same_store(&(store.clone() as _), url)?;
    }
    if !matches!(location, Location::Path(_)) {
        let message = crate::remote::lookout::look_out(store, location, is_glob, start)?;
        return Ok(Box::new(Report(message.map(|message| Failure::new(start.name, &message, None)))));
    }
    let (root, key) = (store.root()?, key_of(&(start.path, given)));
    let message = match find(root) {
        // A glob that is malformed.
        Err(Fault::Failed(why)) => Some(why),
        found => {
            let mut found = found?;
            let is_first = |known: &Identities| Ok::<_, Fault>(!known.is_cleaning_up && !known.is_known(key)?);
            let is_new_miss = found != Finding::Readable && is_first(&root.sources())?;
            let sought = sought(root, &start, is_glob)?;
            let source = match &sought {
                Sought::Path(path) => key_of(path),
                Sought::Glob(glob) => source_of(glob.key()),
            };
            if is_new_miss {
                Miss { look: start.path.into(), sought }.claim(root)?;
                found = find(root)?;
            }
            if is_new_miss && is_glob && found == Finding::Missing {
                let mut matches = matches_of(start.args, 0);
                matches.push(None);
                matches.check(&start.args[0].to_text(), |key, first, paths| {
                    root.sources().check_listed(&root.journal, key, first, paths)
                })?;
            }
            let source = (!is_glob || found == Finding::Missing).then_some(source);
            let first = Look::new(&start, start.args[0].to_text(), is_glob, source, found as u64).note(root)?;
            first.checked_sub(1).and_then(|index| messages.into_iter().nth(index as usize))
        }
    };
    Ok(Box::new(Report(message.map(|message| Failure::new(start.name, &message, None)))))
}

fn sought(root: &Root, start: &Start, is_glob: bool) -> Result<Sought> {
    if is_glob {
        return Ok(Sought::Glob(LocalGlob::new(root, start.args)?.noted()));
    }
    // A sink writes through a link whose file doesn't exist yet, unless that leads nowhere.
    let path = canonical_so_far(&root.locate(start.args[0].as_bytes()));
    Ok(Sought::Path(offshoot_os::path_bytes(&end_of_links(path.clone()).unwrap_or(path)).into()))
}

struct Report(Option<Failure>);

impl Treatment for Report {
    fn wants(&self) -> Want {
        if self.0.is_some() { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _: Input, out: &mut Output) -> Result<()> {
        self.0.take().into_iter().for_each(|failure| out.value(&failure.to_value()));
        Ok(())
    }
}
