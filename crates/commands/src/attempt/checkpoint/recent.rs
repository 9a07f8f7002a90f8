//! The matches that are in place, and which rename makes a checkpoint. Another name for one that is in place makes no new one,
//! since the command has got no further: it is saved again with its first place in the output.

use super::renames::{Heard, Rename};
use offshoot_checkpoints::Match;
use std::path::{Path, PathBuf};

/// Beyond this many, the oldest are forgotten.
const KNOWN_MAX: usize = 4096;

struct Known {
    it: Match,
    origin: Origin,
    /// The rename that took its name away.
    departure: Option<u32>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Input,
    /// It may be a checkpoint, or the unfinished start of one.
    Found,
    Renamed,
}

struct Newest {
    printed: Option<[u64; 2]>,
    has_printed_since: bool,
}

/// A rename of one match to another. An exchange of their names is reported as that, and then as its reverse.
struct Move {
    from: PathBuf,
    to: PathBuf,
    replaced: Option<Match>,
}

pub struct Recent {
    /// Oldest first.
    known: Vec<Known>,
    /// Of the last of those, if its first rename was heard.
    newest: Option<Newest>,
    /// The name that the latest rename took away.
    left: Option<(u32, PathBuf)>,
    last_move: Option<Move>,
    /// It moves whenever the newest is another.
    pub serial: u64,
    /// When the one before the newest was in place, and the newest.
    pub placed_ns: [i64; 2],
    pub is_due: bool,
}

impl Recent {
    pub fn new(found: Vec<Match>, origin: Origin, now_ns: i64) -> Self {
        let mut recent = Self {
            known: Vec::new(),
            newest: None,
            left: None,
            last_move: None,
            serial: 0,
            placed_ns: [now_ns; 2],
            is_due: false,
        };
        recent.start_again(found, origin);
        recent
    }

    pub fn start_again(&mut self, found: Vec<Match>, origin: Origin) {
        let surplus = found.len().saturating_sub(KNOWN_MAX);
        self.known = found.into_iter().skip(surplus).map(|it| Known { it, origin, departure: None }).collect();
        self.set_newest(None);
    }

    /// What this has renamed, if that was there before any rename was heard. The command may have written it anew.
    pub fn unproven_source(&self, rename: &Rename) -> Option<Match> {
        let source = self.source_of(rename).map(|at| &self.known[at]).filter(|it| it.origin != Origin::Renamed)?;
        Some(Match { path: rename.path.clone(), ..source.it })
    }

    pub fn forget_source(&mut self, rename: &Rename) {
        self.known.retain(|known| known.departure != Some(rename.id));
    }

    /// The name that this has taken away, if it undoes the rename before. If that is still there, the two were an exchange.
    pub fn reversed_by(&self, rename: &Rename) -> Option<PathBuf> {
        let (last, (id, left)) = self.last_move.as_ref().zip(self.left.as_ref())?;
        (*id == rename.id && *left == last.to && rename.path == last.from).then(|| left.clone())
    }

    /// Call it instead of noting the second rename.
    pub fn note_exchange(&mut self) {
        let Some(Move { from, to, replaced }) = self.last_move.take() else { return };
        self.note_departure(&to, None);
        if let Some(replaced) = replaced {
            let known = Known { it: Match { path: from, ..replaced }, origin: Origin::Found, departure: None };
            self.known.insert(self.known.len().saturating_sub(1), known);
        }
    }

    /// `placed_ns` gives a time by which a path had been renamed.
    pub fn note(&mut self, heard: Heard, placed_ns: impl FnOnce(&Path) -> i64) {
        if let Heard::Renamed(Rename { path, id, .. }) = &heard {
            let replaced = self.known.iter().rfind(|known| known.it.path == *path).map(|known| known.it.clone());
            let left = self.left.take().filter(|(rename, _)| rename == id);
            self.last_move = left.map(|(_, from)| Move { from, to: path.clone(), replaced });
        }
        match heard {
            Heard::Left { path, rename: None } => self.forget(&path),
            Heard::Left { path, rename: Some(id) } => {
                self.note_departure(&path, Some(id));
                self.left = Some((id, path));
            }
            Heard::Renamed(rename) if self.source_of(&rename).is_some() => self.rename_again(rename),
            Heard::Renamed(Rename { path, printed, .. }) => {
                self.forget(&path);
                self.placed_ns = [self.placed_ns[1], placed_ns(&path)];
                let it = Match { path, placed_ns: self.placed_ns[1], has_left: false };
                self.known.push(Known { it, origin: Origin::Renamed, departure: None });
                self.known.drain(..self.known.len().saturating_sub(KNOWN_MAX));
                self.set_newest(Some(Newest { printed, has_printed_since: false }));
            }
            Heard::Placed(printed) => self.place(Some(printed)),
        }
    }

    /// The matches, oldest first, and how much had been printed before the newest.
    pub fn take_due(&mut self) -> Option<(Vec<Match>, Option<[u64; 2]>)> {
        let newest = self.newest.as_ref().filter(|_| std::mem::take(&mut self.is_due))?;
        let own = self.known.iter().filter(|known| known.origin != Origin::Input);
        Some((own.map(|known| known.it.clone()).collect(), newest.printed))
    }

    fn note_departure(&mut self, path: &Path, rename: Option<u32>) {
        if let Some(known) = self.known.iter_mut().rfind(|known| known.it.path == path) {
            (known.departure, known.it.has_left) = (rename, rename.is_some());
        }
    }

    fn source_of(&self, rename: &Rename) -> Option<usize> {
        self.known.iter().rposition(|known| known.departure == Some(rename.id))
    }

    fn rename_again(&mut self, rename: Rename) {
        self.forget(&rename.path);
        let Some(at) = self.source_of(&rename) else { return };
        let it = Match { path: rename.path, has_left: false, ..self.known.remove(at).it };
        // It may be needed under that name, so it counts among the last few.
        let behind = usize::from(self.newest.is_some() && at < self.known.len());
        self.known.insert(self.known.len() - behind, Known { it, origin: Origin::Renamed, departure: None });
        if let Some(newest) = &mut self.newest {
            newest.has_printed_since |= rename.may_follow_output;
            self.is_due = true;
            self.place(rename.printed);
        }
    }

    /// The place of a later rename is the newest's too, if nothing was printed between them.
    fn place(&mut self, printed: Option<[u64; 2]>) {
        if let Some(newest) = self.newest.as_mut().filter(|it| it.printed.is_none() && !it.has_printed_since) {
            (newest.printed, self.is_due) = (printed, true);
        }
    }

    fn forget(&mut self, path: &Path) {
        if self.known.last().is_some_and(|last| last.it.path == path) {
            self.set_newest(None);
        }
        self.known.retain(|known| known.it.path != path);
    }

    fn set_newest(&mut self, newest: Option<Newest>) {
        (self.is_due, self.newest, self.serial) = (newest.is_some(), newest, self.serial + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each move has its two names, and how much had been printed. Gives what is due after the last.
    fn due_after(moves: &[(&str, &str, Option<u64>)]) -> Option<(String, Option<u64>)> {
        let input = Match { path: "input".into(), placed_ns: 0, has_left: false };
        let mut recent = Recent::new(vec![input], Origin::Input, 0);
        for (&(from, to, printed), id) in moves.iter().zip(1..) {
            recent.take_due();
            recent.note(Heard::Left { path: from.into(), rename: Some(id) }, |_| 0);
            let rename = Rename { path: to.into(), id, printed: printed.map(|it| [it, 0]), may_follow_output: true };
            recent.note(Heard::Renamed(rename), |_| 0);
        }
        let (matches, printed) = recent.take_due()?;
        Some((Vec::from_iter(matches.iter().map(|it| it.path.to_str().unwrap())).join(" "), printed.map(|it| it[0])))
    }

    #[test]
    fn another_name_is_saved_with_the_first_place_of_the_newest() {
        let due = |names: &str, printed| Some((names.to_owned(), printed));
        let (first, second) = (("new", "latest", Some(1)), ("new", "next", Some(2)));
        assert_eq!(due_after(&[first, second]), due("latest next", Some(2)));
        assert_eq!(due_after(&[first, ("latest", "previous", Some(3))]), due("previous", Some(1)));
        assert_eq!(due_after(&[first, second, ("next", "latest", Some(3))]), due("latest", Some(2)));
        assert_eq!(due_after(&[first, second, ("latest", "best", Some(3))]), due("best next", Some(2)));
        assert_eq!(due_after(&[("new", "next", None), ("next", "latest", Some(3))]), due("latest", None));
        assert_eq!(due_after(&[("input", "previous", Some(3))]), None);
    }
}
