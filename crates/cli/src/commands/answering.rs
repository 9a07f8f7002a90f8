//! `offshoot submit --approve` and `--reject`.

use crate::error::{Error, Result};
use offshoot_run::approvals::{Approval, Approvals, Verdict};
use offshoot_service::Client;
use offshoot_service::model::Decision;
use std::path::Path;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("answer"))]
pub struct Answering {
    /// Give the approval that this run waits for. It may also be a state folder
    #[arg(long, value_name = "ID", groups = ["what", "answer"], help_heading = "Approvals")]
    approve: Option<String>,
    /// Refuse it
    #[arg(long, value_name = "ID", groups = ["what", "answer"], help_heading = "Approvals")]
    reject: Option<String>,
    /// Which approval, if the run has asked for several
    #[arg(long, value_name = "NAME", requires = "answer", help_heading = "Approvals")]
    approval: Option<String>,
    /// A line that is recorded with the answer
    #[arg(long, value_name = "TEXT", requires = "answer", help_heading = "Approvals")]
    comment: Option<String>,
}

impl Answering {
    pub fn run(&self) -> Option<&str> {
        self.approve.as_deref().or(self.reject.as_deref())
    }

    pub async fn send(&self, client: &Client, id: &str) -> Result {
        let approval = client.answer(id, &self.decision(client.approvals(id).await?)?).await?;
        say!("{approval}");
        Ok(())
    }

    /// Whoever can write a run's state decides anyway, so the name is only a record.
    pub fn save(&self, state: &Path) -> Result {
        let (approvals, failed) = (Approvals::of(state), Error::failed_to("use the run's approvals"));
        let Decision { name, approve, comment } = self.decision(approvals.all().map_err(&failed)?)?;
        let user = std::env::var(if cfg!(windows) { "USERNAME" } else { "USER" }).unwrap_or("somebody".into());
        let verdict = if approve { Verdict::Approved } else { Verdict::Rejected };
        if offshoot_run::Record::read(state)?.is_some_and(|record| record.announces_take_overs) {
            offshoot_run::approvals::announce(&state.to_string_lossy()).map_err(&failed)?;
        }
        let approval = approvals.answer(&name, verdict, &user, &comment).map_err(&failed)?.map_err(Error::invalid)?;
        say!("{approval}");
        Ok(())
    }

    fn decision(&self, all: Vec<Approval>) -> Result<Decision> {
        let is_first = all.iter().all(|it| it.answer.is_none());
        let open = Vec::from_iter(all.into_iter().filter(|it| it.answer.is_none()).map(|it| it.name));
        let name = match (&self.approval, &open[..]) {
            (Some(name), _) => name.clone(),
            (_, [name]) if is_first => name.clone(),
            // It may be meant for the one that somebody has just answered.
            (_, [name]) => {
                let word = crate::shell_quoted(name.clone());
                return Err(Error::invalid(format!(
                    "the run has had an answer, and now waits for `{name}`: to answer that, add --approval={word}"
                )));
            }
            (_, []) => return Err(Error::invalid("the run waits for no approval")),
            _ => {
                return Err(Error::invalid(format!(
                    "the run waits for `{}`: choose one with --approval",
                    open.join("`, `")
                )));
            }
        };
        Ok(Decision { name, approve: self.approve.is_some(), comment: self.comment.clone().unwrap_or_default() })
    }
}
