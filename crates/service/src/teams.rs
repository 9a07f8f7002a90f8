//! The team that a token, a user or a pipeline acts for. Adding or removing another's line never moves it to another.

use crate::queue::{Bearer, Bearers, Claimants, Queue};
use crate::tokens::{Holder, Known, Listed, Right, Tokens};
use crate::{Error, Result, ServeOptions};
use offshoot_pipelines::Pipeline;
use std::sync::Arc;
use tokio::sync::Mutex;

const SEVERAL_TEAMS_ADVICE: &str = "Start the service with --isolate to keep teams apart, or with \
    --teams-trust-each-other if each may read the others' runs, secrets and tokens";

pub struct Teams {
    tokens: Arc<Tokens>,
    roster: Mutex<Roster>,
}

#[derive(Default)]
struct Roster {
    /// The lines whose names are in `bearers`.
    writers: Known,
    bearers: Bearers,
    /// The first that any file has named since the service started.
    first_team: Option<String>,
}

/// Fails if the service would start with teams that are open to each other, and nobody has said that they may be.
pub fn check_at_start(tokens: &Tokens, options: &ServeOptions) -> Result {
    let writers = tokens.writers();
    let mut teams = writers.iter().filter_map(|listed| listed.team.as_ref());
    match teams.next().and_then(|first| Some((first, teams.find(|team| *team != first)?))) {
        Some((first, second)) if !options.teams.may_be_several() => {
            Err(Error::Invalid(format!("the tokens name the teams `{first}` and `{second}`. {SEVERAL_TEAMS_ADVICE}")))
        }
        _ => Ok(()),
    }
}

impl Teams {
    pub async fn of(tokens: Arc<Tokens>, queue: &Queue) -> Result<Self> {
        let (teams, mut writers) = (Self { tokens, roster: Mutex::default() }, Vec::new());
        teams.admit(&queue.all_pipelines(), queue).await?;
        for listed in teams.tokens.writers().iter() {
            writers.extend(teams.holder(listed.clone(), queue).await?);
        }
        queue.note_first_writers(writers).await.map(|()| teams)
    }

    /// The inner error says why the token can't be used.
    pub async fn holder(&self, listed: Listed, queue: &Queue) -> Result<Result<Holder, String>> {
        if listed.right < Right::Write {
            return Ok(Ok(listed.into()));
        }
        let mut roster = self.roster.lock().await;
        roster.catch_up(&self.tokens, &[], queue).await?;
        let (is_alone, holder) = (listed.team.is_none(), Holder::from(listed));
        let team = &holder.team;
        Ok(match (is_alone, roster.bearers.get(team)) {
            (_, None) => Err("this token's line has just changed".into()),
            (true, Some(Bearer::Team)) => Ok(Holder { team: format!("{team} (alone)"), ..holder }),
            (true, _) => Ok(holder),
            (false, _) => roster.check(team, roster.first_team.as_ref(), "this token's", queue).map(|()| holder),
        })
    }

    /// Fails unless each may have its team. One that names none is a team by itself, which needs no trust.
    pub async fn admit(&self, pipelines: &[Arc<Pipeline>], queue: &Queue) -> Result {
        let mut roster = self.roster.lock().await;
        roster.catch_up(&self.tokens, pipelines, queue).await?;
        let first = roster.first_team.clone().or_else(|| pipelines.iter().find_map(|it| it.given_team.clone()));
        for pipeline in pipelines {
            let (whose, first) = (format!("the pipeline `{}`: its", pipeline.name), first.as_ref());
            let checked = roster.check(pipeline.team(), first.filter(|_| pipeline.given_team.is_some()), &whose, queue);
            checked.map_err(Error::Invalid)?;
        }
        roster.first_team = first;
        Ok(())
    }
}

impl Roster {
    async fn catch_up(&mut self, tokens: &Tokens, pipelines: &[Arc<Pipeline>], queue: &Queue) -> Result {
        let writers = tokens.writers();
        if !Known::ptr_eq(&writers, &self.writers) || !pipelines.is_empty() {
            let teams_of_pipelines = pipelines.iter().map(|pipeline| pipeline.team().into()).collect();
            let claimants = Claimants { writers: writers.clone(), teams_of_pipelines };
            self.bearers = queue.claim_names(claimants, &self.bearers).await?;
            self.first_team = self.first_team.take().or_else(|| writers.iter().find_map(|listed| listed.team.clone()));
            self.writers = writers;
        }
        Ok(())
    }

    fn check(&self, team: &str, first: Option<&String>, whose: &str, queue: &Queue) -> Result<(), String> {
        if self.bearers.get(team) == Some(&Bearer::LoneToken) {
            return Err(format!(
                "{whose} team has the name of the token `{team}`, which has had no team. Rename the team, or give it that \
                 token's runs with the line `TOKEN {team} {team}`"
            ));
        }
        match first.filter(|first| *first != team && !queue.options.teams.may_be_several()) {
            Some(first) => {
                Err(format!("{whose} team `{team}` has come after the team `{first}`. {SEVERAL_TEAMS_ADVICE}"))
            }
            None => Ok(()),
        }
    }
}
