//! Carries a run on after an outage of its state's store, if no service would.
//!
//! The root that has stopped becomes a `resume`. It must be a new program, since only that ends its blocked treatments.

use crate::error::Error;
use crate::launch::Prepared;
use offshoot_core::Outcome;
use offshoot_graph::Op;
use offshoot_run::Ending;
use std::ffi::OsString;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

// What the root that has stopped tells the next. A doc comment would replace the command's own in its help.
#[derive(clap::Args, Clone, Copy, Default)]
pub struct Returned {
    /// The incarnation that stopped for an outage
    #[arg(long, hide = true)]
    pub returns_after: Option<u32>,
    /// What is left of its `--timeout`
    #[arg(long, hide = true, requires = "returns_after")]
    milliseconds_left: Option<u64>,
    /// Its number for the request that both answer
    #[arg(long, hide = true, requires = "returns_after")]
    pub request: Option<u64>,
}

impl Returned {
    pub fn time_left(self) -> Option<Duration> {
        self.milliseconds_left.map(Duration::from_millis)
    }

    /// How `main` had failed when that root stopped, if it had.
    pub fn failure(self, state: &Path) -> Option<Outcome> {
        let ending = self.returns_after.and_then(|_| Ending::last(state))?;
        Some(ending.outcome).filter(|outcome| ending.owes_finally && outcome.is_recalled)
    }
}

pub struct WayBack {
    /// From before any secret was taken out of it.
    environment: Vec<(OsString, OsString)>,
    timeout_at: Option<Instant>,
    /// As in [`offshoot_core::Settings`].
    pub request: u64,
}

impl WayBack {
    /// `None` if the run needs none, or has been given something that can be read or opened only once.
    pub fn of(
        Prepared { record, program, arguments, options, briefing, ended, request }: &Prepared,
        state: &Path,
    ) -> Option<Self> {
        let mut ops = program.graphs.iter().flat_map(|graph| &graph.nodes).map(|node| &node.op);
        let has_way = cfg!(unix)
            && briefing.is_none()
            && ended.as_ref().is_none_or(|outcome| outcome.is_recalled)
            && offshoot_run::folder::local(state) != state
            && !ops.any(|op| matches!(op, Op::Builtin { name, .. } if name == "stdin"))
            && options.token_file.as_ref().is_none_or(|path| path.is_file())
            && options.events.as_ref().is_none_or(|path| path.is_file() || !path.exists())
            && offshoot_run::secrets::can_be_read_again(program, arguments, &record.working_directory);
        let timeout_at = options.timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        let request = request.unwrap_or_else(offshoot_os::random_id);
        has_way.then(|| Self { environment: std::env::vars_os().collect(), timeout_at, request })
    }

    /// It returns only if it has failed.
    pub fn take(self, state: &Path, incarnation: u32, again: &[String]) -> Error {
        let left = self.timeout_at.map(|time| time.saturating_duration_since(Instant::now()).as_millis());
        let error = std::env::current_exe().map(|program| {
            let mut resume = Command::new(offshoot_os::follow_program(program));
            resume.arg("resume").arg(state).arg(format!("--returns-after={incarnation}"));
            resume.arg(format!("--request={}", self.request)).args(again.iter().map(|name| format!("--again={name}")));
            // The journal's last word on the pipe may not have reached the store.
            resume.args(offshoot_storage::hand_pipe_over().map(|offset| format!("--stdout-offset={offset}")));
            resume.args(left.map(|left| format!("--milliseconds-left={left}"))).env_clear().envs(self.environment);
            offshoot_os::become_program(&mut resume)
        });
        Error::failed_to("carry on after the outage of the run's store")(error.unwrap_or_else(|error| error))
    }
}
