//! Checks that a resumed run's remote sources are as it read them. It also checks, then and at the run's end, that no
//! other run has replaced what it wrote.

use super::download::{check_undamaged, identity};
use super::facts::Fact;
use super::metadata::run_of;
use super::wait;
use crate::encoding::key_of;
use crate::error::Result;
use crate::events::OutputEvent;
use crate::footprint::replaced;
use crate::misses::Sought;
use crate::reads::identities::{came_or_went, changed};
use crate::root::Root;
use futures::future::{LocalBoxFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_graph::Location;
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{ErrorKind, Head, Object};
use std::collections::BTreeMap;
use std::path::Path;

const WAITING_CHECKS_MAX: usize = 8 * PAGE_OBJECTS;
/// What a listing gives at a time.
const PAGE_OBJECTS: usize = 1000;
/// A page costs about as much as this many looks at single objects.
const PAGE_WORTH: usize = 16;

/// Fails if a URL now gives another version, and gives false if that can't be told.
pub type CompareUrl = for<'a> fn(&'a Root, &'a str) -> LocalBoxFuture<'a, Result<bool>>;

/// Compares facts with the servers, many at a time.
pub struct Audit<'a> {
    root: &'a Root,
    waiting: Vec<Check>,
    /// How many checks it has been given.
    count: u64,
    made: Audited,
}

/// How far an audit has come. Facts are only ever added, so a later one of the same record can go on from there.
#[derive(Default)]
pub struct Audited {
    checks: u64,
    /// The first source that has gone, or that this root can't look at, and how many there are.
    unchecked: (Option<String>, u64),
}

enum Check {
    /// With its identity.
    Source(String, u64),
    Url(String, CompareUrl),
    /// An object that a `try` didn't find.
    Missing(String),
    Output(String),
}

impl<'a> Audit<'a> {
    pub fn new(root: &'a Root, made: Audited) -> Self {
        Self { root, waiting: Vec::new(), count: 0, made }
    }

    /// Fails, now or later, if another run has replaced an object. Any other program may, or take it away.
    pub fn check_outputs(&mut self, fact: &Fact) -> Result<()> {
        match fact {
            Fact::Written(objects) => {
                objects.iter().try_for_each(|(name, _)| self.add(Check::Output(name.display().to_string())))
            }
            Fact::Stranded(name) => self.add(Check::Output(name.clone())),
            _ => Ok(()),
        }
    }

    /// Fails, now or later, unless a source is as an earlier root read it.
    pub fn recall(&mut self, fact: &Fact, compare_url: CompareUrl) -> Result<()> {
        match fact {
            Fact::Folder(_) | Fact::Stranded(_) | Fact::Uploading(_) => {}
            Fact::Glob(_) | Fact::GlobIn(..) | Fact::Written(_) => {}
            Fact::Read(objects) => {
                for (name, was) in objects.iter() {
                    let name = name.display().to_string();
                    check_undamaged(self.root, &name).and_then(|()| self.add(Check::Source(name, was)))?;
                }
            }
            Fact::Downloaded { name, is_whole: true } => self.add(Check::Url(name.clone(), compare_url))?,
            Fact::Downloaded { name, is_whole: false } => self.pass_over(name.clone()),
        }
        Ok(())
    }

    /// Fails, now or later, if an object that was missing has come, other than from the run itself.
    pub fn recall_miss(&mut self, sought: &Sought) -> Result<()> {
        match sought {
            Sought::Path(name) if Location::is_remote(name) => {
                self.add(Check::Missing(String::from_utf8_lossy(name).into()))
            }
            Sought::Path(_) | Sought::Glob(_) => Ok(()),
        }
    }

    pub fn finish(mut self) -> Result<Audited> {
        self.make_checks()?;
        if let (Some(ref first), count) = self.made.unchecked {
            let others = if count > 1 { format!(", like {} more", count - 1) } else { String::new() };
            (self.root.observer)(OutputEvent::Notice(format!(
                "`{first}` has gone, or can't be compared with what the run read{others}. What was read still counts"
            )));
        }
        Ok(self.made)
    }

    fn add(&mut self, check: Check) -> Result<()> {
        self.count += 1;
        if self.count <= self.made.checks {
            return Ok(());
        }
        self.made.checks = self.count;
        self.waiting.push(check);
        if self.waiting.len() < WAITING_CHECKS_MAX { Ok(()) } else { self.make_checks() }
    }

    fn pass_over(&mut self, source: String) {
        self.made.unchecked.0.get_or_insert(source);
        self.made.unchecked.1 += 1;
    }

    fn make_checks(&mut self) -> Result<()> {
        // A run that uses no server starts no threads for one.
        if !self.waiting.is_empty() {
            self.waiting.sort_unstable_by(|one, other| one.name().cmp(other.name()));
            let pages = self.waiting.chunks(PAGE_OBJECTS).map(|checks| still_in_doubt(self.root, checks));
            let checks =
                stream::iter(wait(try_join_all(pages))?.into_iter().flatten()).map(|check| check.make(self.root));
            let unchecked: Vec<_> = wait(checks.buffer_unordered(REQUESTS_MAX).try_collect())?;
            unchecked.into_iter().flatten().for_each(|source| self.pass_over(source));
            self.waiting.clear();
        }
        Ok(())
    }
}

impl Check {
    fn name(&self) -> &str {
        let (Self::Source(name, _) | Self::Url(name, _) | Self::Missing(name) | Self::Output(name)) = self;
        name
    }

    /// Whether a listing shows the very object that the run has read or written.
    fn is_met_by(&self, root: &Root, listed: &Head) -> Result<bool> {
        match self {
            Self::Source(_, was) => Ok(listed.etag.is_some() && identity(listed.etag.as_deref(), listed.len) == *was),
            Self::Url(..) | Self::Missing(_) => Ok(false),
            Self::Output(name) => root.identities.lock().is_known(own_version(name, listed)),
        }
    }

    /// Gives the name of a source that couldn't be compared.
    async fn make(&self, root: &Root) -> Result<Option<String>> {
        match self {
            Self::Source(name, was) => match look(name).await? {
                Some(head) if identity(head.etag.as_deref(), head.len) != *was => changed(name),
                head => Ok(head.is_none().then(|| name.clone())),
            },
            Self::Url(url, compare) => Ok((!compare(root, url).await?).then(|| url.clone())),
            Self::Missing(name) => match look(name).await? {
                Some(head) if run_of(&head.metadata) != Some(root.run_id) => came_or_went(name, true),
                _ => Ok(None),
            },
            Self::Output(name) => match look(name).await?.map(|head| run_of(&head.metadata)) {
                None => super::endpoints::check_missing(root, name).map(|()| None),
                Some(Some(run)) if run != root.run_id => replaced("another run", Path::new(name)),
                _ => Ok(None),
            },
        }
    }
}

/// Names the fact that the run has seen its own object like this. A listing lacks the metadata that would say so.
pub fn own_version(name: &str, head: &Head) -> u64 {
    key_of(&("own version", name, identity(head.etag.as_deref(), head.len), head.modified_s))
}

/// Gives those of the sorted checks that listings don't settle. It lists only for as long as that pays, and is allowed.
async fn still_in_doubt<'a>(root: &Root, checks: &'a [Check]) -> Result<Vec<&'a Check>> {
    let (mut doubtful, mut rest) = (Vec::new(), checks);
    while let [first, .., last] = rest
        && rest.len() > PAGE_WORTH
        && let Some(listed) = list_between(first.name(), last.name()).await
    {
        let (covered, later) =
            rest.split_at(rest.partition_point(|it| listed.keys().next_back().is_some_and(|end| it.name() <= &**end)));
        let before = doubtful.len();
        for check in covered {
            if !listed.get(check.name()).map_or(Ok(false), |head| check.is_met_by(root, head))? {
                doubtful.push(check);
            }
        }
        rest = later;
        if covered.len() < doubtful.len() - before + PAGE_WORTH {
            break;
        }
    }
    Ok(doubtful.into_iter().chain(rest).collect())
}

/// A page of what follows `first`, in the deepest folder that also holds `last`. Objects are named by their URLs.
async fn list_between(first: &str, last: &str) -> Option<BTreeMap<String, Head>> {
    let common = first.rmatch_indices('/').map(|(end, _)| &first[..=end]).find(|folder| last.starts_with(folder))?;
    let (folder, first) = (Object::parse(common).ok()?, Object::parse(first).ok()?);
    let (page, _) = folder.list_after(Some(first.key().into())).await.ok()?;
    Some(page.into_iter().map(|(key, head)| (format!("s3://{}/{key}", folder.bucket()), head)).collect())
}

/// `None` too if this root has no keys, or not the right.
async fn look(name: &str) -> Result<Option<Head>> {
    let Ok(object) = Object::parse(name) else { return Ok(None) };
    match object.head().await {
        Err(error) if error.kind == ErrorKind::Denied => Ok(None),
        head => Ok(head?),
    }
}
