//! The team that a token acts for. Adding or removing another token's line never moves it to another.

use crate::queue::{Bearer, Bearers, Queue};
use crate::tokens::{Holder, Known, Listed, Right, Tokens};
use crate::{Error, Result, ServeOptions};
use tokio::sync::Mutex;

pub const SEVERAL_TEAMS_ADVICE: &str = "Start the service with --isolate to keep teams apart, or with \
    --teams-trust-each-other if each may read the others' runs, secrets and tokens";

#[derive(Default)]
pub struct Teams(Mutex<Roster>);

#[derive(Default)]
struct Roster {
    /// The lines whose names are in `bearers`.
    writers: Known,
    bearers: Bearers,
    /// The first that the file has named since the service started.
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
    pub async fn of(tokens: &Tokens, queue: &Queue) -> Result<Self> {
        let mut roster = Roster::default();
        roster.catch_up(tokens, queue).await?;
        let (teams, mut writers) = (Self(Mutex::new(roster)), Vec::new());
        for listed in tokens.writers().iter() {
            writers.extend(teams.holder(listed.clone(), tokens, queue).await?);
        }
        queue.note_first_writers(writers).await.map(|()| teams)
    }

    /// The inner error says why the token can't be used.
    pub async fn holder(&self, listed: Listed, tokens: &Tokens, queue: &Queue) -> Result<Result<Holder, String>> {
        if listed.right < Right::Write {
            return Ok(Ok(listed.into()));
        }
        let mut roster = self.0.lock().await;
        roster.catch_up(tokens, queue).await?;
        let (is_alone, holder) = (listed.team.is_none(), Holder::from(listed));
        let team = &holder.team;
        let rival = roster.first_team.as_ref().filter(|first| *first != team && !queue.options.teams.may_be_several());
        Ok(match (is_alone, roster.bearers.get(team), rival) {
            (_, None, _) => Err("this token's line has just changed".into()),
            (true, Some(Bearer::Team), _) => Ok(Holder { team: format!("{team} (alone)"), ..holder }),
            (false, Some(Bearer::LoneToken), _) => Err(format!(
                "this token's team has the name of the token `{team}`, which has had no team. Rename the team, or give it \
                 that token's runs with the line `TOKEN {team} {team}`"
            )),
            (false, _, Some(first)) => {
                Err(format!("this token's team `{team}` has come after the team `{first}`. {SEVERAL_TEAMS_ADVICE}"))
            }
            _ => Ok(holder),
        })
    }
}

impl Roster {
    async fn catch_up(&mut self, tokens: &Tokens, queue: &Queue) -> Result {
        let writers = tokens.writers();
        if !Known::ptr_eq(&writers, &self.writers) {
            self.bearers = queue.claim_names(writers.clone(), &self.bearers).await?;
            self.first_team = self.first_team.take().or_else(|| writers.iter().find_map(|listed| listed.team.clone()));
            self.writers = writers;
        }
        Ok(())
    }
}
