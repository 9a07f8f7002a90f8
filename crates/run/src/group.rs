//! A run's place in its group, and the group's *note*, which says whether the run may still act. Every call blocks.
//!
//! The note is a folder beside the states, or a prefix in their bucket, so no restore of a queue takes it back. It has an
//! entry `NUMBER-ID` for each run that has got its turn or has superseded the others. Entries are only added, and removed by a
//! later run, so a write that lands late can't bring an earlier run back.

use crate::folder::{self, GROUP};
use offshoot_graph::Location;
use offshoot_s3::notes;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

const AT_WORK: &str = "at-work";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Place {
    pub group: String,
    pub note: Note,
    pub member: Member,
    /// The URL at which replicas of release 0.4.0 note the run that they started last.
    pub earlier_note: Option<String>,
    /// The note has been restored since the run was accepted, so it may lack a later one.
    #[serde(default)]
    pub is_in_doubt: bool,
}

/// A later run of the group is greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    pub number: u64,
    /// At its service.
    pub id: String,
}

/// A number is a time in microseconds, so that it rises even after all that recorded the last one has been rolled back.
pub fn number_at(seconds: f64) -> u64 {
    (seconds * 1e6).round() as u64
}

/// A path or a URL.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note(pub String);

impl Place {
    /// The id of the group's latest run, if that is a later one. A run's own entry is written before it gets a root, so an
    /// empty note has been moved or removed, and proves nothing.
    pub fn superseder(&self) -> io::Result<Option<String>> {
        let latest = self.note.members()?.pop().ok_or_else(|| io::Error::other("it has been moved or removed"))?;
        let latest = self.last_of_earlier_release()?.filter(|last| *last > latest).unwrap_or(latest);
        Ok((latest > self.member).then_some(latest.id))
    }

    pub fn last_of_earlier_release(&self) -> io::Result<Option<Member>> {
        #[derive(Deserialize)]
        struct Latest {
            id: String,
            submitted_at: f64,
        }
        let Some(url) = &self.earlier_note else { return Ok(None) };
        let json = notes::read(url).map_err(io::Error::other)?;
        let latest = json.and_then(|json| serde_json::from_slice::<Latest>(&json).ok());
        Ok(latest.map(|Latest { id, submitted_at }| Member { number: number_at(submitted_at), id }))
    }

    /// Tells a state, if that has a run. It then counts instead of the record's.
    pub fn leave_in(&self, state: &Path) -> io::Result<()> {
        let json = serde_json::to_vec(self)?;
        match folder::note_url(state, GROUP) {
            Some(url) if offshoot_storage::has_record(state).map_err(io::Error::other)? => {
                notes::write(&url, json).map_err(io::Error::other)
            }
            None if offshoot_storage::recorded_run(state).is_ok_and(|record| record.is_some()) => {
                offshoot_os::replace_private_file(&state.join(GROUP), &json)
            }
            _ => Ok(()),
        }
    }

    pub fn left_in(state: &Path) -> io::Result<Option<Self>> {
        let json = match folder::note_url(state, GROUP) {
            Some(url) => notes::read(&url).map_err(io::Error::other)?,
            None => state.join(GROUP).try_exists()?.then(|| fs::read(state.join(GROUP))).transpose()?,
        };
        Ok(json.map(|json| serde_json::from_slice(&json)).transpose()?)
    }

    pub fn superseded_by(&self, later: &str) -> String {
        format!("run {later} of the group `{}` has superseded it, and this one could undo that", self.group)
    }

    pub fn unreadable(&self, error: &io::Error) -> String {
        format!("cannot tell from `{}` whether a later run of the group `{}` has run: {error}", self.note.0, self.group)
    }
}

/// The refusal for a run whose place is in doubt, unless these names for `--again` take the risk.
pub fn doubt(group: &str, again: &[String]) -> Option<String> {
    let word = format!("group:{group}");
    (!again.contains(&word)).then(|| {
        format!(
            "its queue was copied or restored, and can't know whether a later run of the group `{group}` has run. Submit it \
             again instead. If none has, give `resume` the option `--again '{word}'`"
        )
    })
}

/// For a root that was started by hand on a state in object storage, which the group's next run may be unable to reach. It
/// holds the turn for as long as its sign changes.
pub fn keep_showing_work(state: &Path, period: Duration) -> io::Result<()> {
    let Some(url) = folder::note_url(state, AT_WORK) else { return Ok(()) };
    let show = move || {
        loop {
            _ = notes::write(&url, offshoot_os::random_id().to_string().into());
            std::thread::sleep(period);
        }
    };
    std::thread::Builder::new().name("turn".into()).spawn(show).map(drop)
}

pub fn sign_of_work(state: &Path) -> io::Result<Option<Vec<u8>>> {
    folder::note_url(state, AT_WORK).map_or(Ok(None), |url| notes::read(&url).map_err(io::Error::other))
}

impl Note {
    /// Oldest first.
    pub fn members(&self) -> io::Result<Vec<Member>> {
        let names = match self.folder().map(fs::read_dir) {
            None => notes::list(&self.0).map_err(io::Error::other)?,
            Some(Err(error)) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Some(files) => files?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect::<io::Result<_>>()?,
        };
        let parse = |name: &String| {
            let (number, id) = name.split_once('-')?;
            Some(Member { number: number.parse().ok()?, id: id.into() })
        };
        let mut members = Vec::from_iter(names.iter().filter_map(parse));
        members.sort();
        Ok(members)
    }

    /// Returns once the entry is durable.
    pub fn add(&self, member: &Member) -> io::Result<()> {
        let Some(folder) = self.folder() else {
            return notes::write(&self.entry(member), b"yes".into()).map_err(io::Error::other);
        };
        offshoot_os::create_private_dir(folder)?;
        fs::File::create(self.entry(member))?.sync_all()?;
        // It and the folder of all notes may be new.
        folder.ancestors().take(3).try_for_each(offshoot_os::sync_dir)
    }

    /// An entry that stays does no harm.
    pub fn remove(&self, member: &Member) -> io::Result<()> {
        match self.folder() {
            Some(_) => fs::remove_file(self.entry(member)),
            None => notes::remove(&self.entry(member)).map_err(io::Error::other),
        }
    }

    fn folder(&self) -> Option<&Path> {
        (!Location::is_object(self.0.as_bytes())).then(|| Path::new(&self.0))
    }

    fn entry(&self, Member { number, id }: &Member) -> String {
        format!("{}/{number}-{id}", self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_run_may_act_whatever_the_order_of_the_writes() {
        let data = tempfile::tempdir().unwrap();
        let note = Note(data.path().join("groups/site").to_str().unwrap().into());
        let [old, new] = [(9, "old"), (10, "new")].map(|(number, id)| Place {
            group: "site".into(),
            note: note.clone(),
            member: Member { number, id: id.into() },
            earlier_note: None,
            is_in_doubt: false,
        });
        assert!(old.superseder().is_err());
        note.add(&new.member).and_then(|()| note.add(&old.member)).unwrap();
        assert_eq!([&old, &new].map(|it| it.superseder().unwrap()), [Some("new".into()), None]);
    }
}
