//! Follows a run's commands, and says when each hand-off that waits for them will have something to do.

use crate::forecast::{CommandId, Forecast, Site, SiteId};
use crate::past::without_items;
use crate::{EngineId, Milestone, Past, Want};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// For a command that has no estimate. A few such in a row are asked ahead for, but not a long chain.
const DURATION_GUESS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Schedule {
    pub forecast: Forecast,
    /// The sites that aren't needed from the start.
    pub later: BTreeMap<SiteId, Later>,
    /// By command. Only the first item's is followed.
    progress: Vec<Progress>,
    commands: BTreeMap<String, CommandId>,
    sites: BTreeMap<String, Vec<SiteId>>,
    /// By site: the most wants and engines at once.
    peaks: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
pub(super) enum Progress {
    #[default]
    Ahead,
    Running {
        since: Duration,
        engine: EngineId,
    },
    Over {
        at: Duration,
        took: Option<Duration>,
    },
}

#[derive(Default)]
pub(super) struct Later {
    /// When its engines were asked for.
    pub asked_at: Option<Duration>,
    /// Whether they were kept for as long as is worth it. It holds until another command has ended.
    pub is_spent: bool,
    /// How many of its wants have been passed on.
    pub served: usize,
    /// Wants that have nothing to do yet.
    pub held: BTreeMap<u64, Want>,
    /// Those that were passed on all the same, in case the commands under way are about to end.
    pub guessed: BTreeSet<u64>,
}

impl Later {
    /// One of its engines was lost, and will be wanted again.
    pub fn renew(&mut self) {
        (self.served, self.asked_at, self.is_spent) = (self.served.saturating_sub(1), None, false);
    }
}

impl Schedule {
    pub fn new(forecast: Forecast) -> Self {
        let commands = forecast.commands.iter().enumerate().map(|(id, command)| (command.name.clone(), id)).collect();
        let (mut sites, mut later) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (id, site) in forecast.sites.iter().enumerate() {
            site.other_names
                .iter()
                .chain([&site.name])
                .for_each(|name| sites.entry(name.clone()).or_default().push(id));
            if !site.after.is_empty() || site.is_in_branch {
                later.insert(id, Later::default());
            }
        }
        let (progress, peaks) = (vec![Progress::Ahead; forecast.commands.len()], vec![0; forecast.sites.len()]);
        Self { forecast, later, progress, commands, sites, peaks }
    }

    pub fn site(&self, id: SiteId) -> &Site {
        &self.forecast.sites[id]
    }

    pub fn site_of(&self, want: &Want) -> Option<SiteId> {
        let named = self.sites.get(&without_items(&want.subgraph)).filter(|_| !want.moves)?;
        named.iter().copied().find(|&id| self.site(id).needs == want.needs)
    }

    pub fn progress(&self, id: CommandId) -> Progress {
        self.progress[id]
    }

    pub fn note_size(&mut self, site: SiteId, size: usize) {
        self.peaks[site] = self.peaks[site].max(size as u32);
    }

    pub fn note(&mut self, now: Duration, engine: EngineId, name: &str, milestone: Milestone) {
        let Some(&id) = self.commands.get(&without_items(name)) else { return };
        self.progress[id] = match (milestone, self.progress[id]) {
            (Milestone::Began, _) => Progress::Running { since: now, engine },
            (Milestone::Delivered, Progress::Running { since, .. }) => {
                // Its process may have been there before its inputs were.
                let ends = self.forecast.commands[id].after.iter().filter_map(|&gate| match self.progress[gate] {
                    Progress::Over { at, .. } => Some(at),
                    _ => None,
                });
                Progress::Over { at: now, took: Some(now - ends.fold(since, Duration::max)) }
            }
            (Milestone::Delivered, Progress::Over { .. }) => return,
            (Milestone::Ended, Progress::Running { engine: own, .. }) if own != engine => return,
            (Milestone::Ended, Progress::Ahead | Progress::Over { .. }) => return,
            _ => Progress::Over { at: now, took: None },
        };
        if milestone == Milestone::Delivered {
            let sites = &self.forecast.sites;
            let waiting =
                self.later.iter_mut().filter(|(site, later)| later.is_spent && sites[**site].after.contains(&id));
            waiting.for_each(|(_, later)| (later.asked_at, later.is_spent) = (None, false));
        }
    }

    /// When each command should end.
    pub fn ends(&self, now: Duration) -> Vec<Duration> {
        let mut ends: Vec<Duration> = Vec::with_capacity(self.progress.len());
        for (command, progress) in self.forecast.commands.iter().zip(&self.progress) {
            let start = |earliest| command.after.iter().map(|&gate| ends[gate]).fold(earliest, Duration::max);
            let duration = command.expected.unwrap_or(DURATION_GUESS);
            ends.push(match *progress {
                Progress::Ahead => start(now).saturating_add(duration),
                Progress::Running { since, .. } => start(since).saturating_add(duration).max(now),
                Progress::Over { at, .. } => at,
            });
        }
        ends
    }

    /// The past, with this run added. Its counts of engines go in only if it is `complete`.
    pub fn experience(&self, complete: bool) -> Past {
        let Forecast { commands, sites, past } = &self.forecast;
        let durations = commands.iter().zip(&self.progress).filter_map(|(command, progress)| {
            let took = if let Progress::Over { took, .. } = progress { *took } else { None };
            Some((command.name.clone(), took.or(past.durations.get(&command.name).copied())?))
        });
        let guesses = sites.iter().zip(&self.peaks).filter(|(site, _)| site.is_guess);
        let engines = if complete {
            guesses.map(|(site, &peak)| (site.name.clone(), peak)).collect()
        } else {
            past.engines.clone()
        };
        Past {
            durations: durations.collect(),
            engines,
            start_time: past.start_time,
            hosts: past.hosts.clone(),
            ..Past::default()
        }
    }
}
