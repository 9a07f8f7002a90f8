//! From a run's row to its root, here or on a host.

use super::rows::Row;
use super::{Queue, admission, groups, replicas};
use crate::Result;
use crate::model::Submission;
use crate::root::{Assignment, Root, Site};
use offshoot_custody::StartMode;
use offshoot_run::KeptTurn;
use std::path::Path;

impl Queue {
    pub(super) fn assignment(&self, row: &Row, submission: Option<Submission>, mode: StartMode) -> Assignment {
        let (run, options) = (&row.run, &self.options);
        Assignment {
            root_name: None,
            exited_roots: Vec::new(),
            silences: match mode {
                StartMode::Begin => Vec::new(),
                _ => self.sightings.lock().expect("no holder panics").silences(offshoot_os::now()),
            },
            kept_turn: super::lines::kept_turn(row, crate::now())
                .map(|turn| KeptTurn { timeout_left: options.policy.time_left(turn.timeout_left), ..turn }),
            id: run.id.clone(),
            state: run.state.clone(),
            team: run.team.clone(),
            priority: run.priority,
            is_in_group: run.group.is_some(),
            place: groups::place(options, row),
            was_accepted_as_movable: self.is_shared() && !row.is_moved && submission.is_some(),
            submission: submission.map(|it| Submission { options: options.policy.completed(it.options), ..it }),
            mode,
            edition: row.edition,
            has_run: row.has_run,
            again: row.again.clone(),
            request: Some(run.queued_at.to_bits()),
            submitted_at: Some(run.submitted_at),
            term: row.term_in_store(),
            prefix: options.state.clone(),
            has_replicas: self.is_shared(),
            confinement: self.confinement_of(run),
            allowed_secrets: options.teams.secrets_allowed_to(&run.team),
            secret_keys: self.keys.for_run(&run.id),
            identity_url: self.identity_url(run),
            forbids_commands: options.policy.no_local_commands,
            limits: options.policy.run_limit.clone(),
            memory_max: options.memory_max,
            spool_max: options.spool_max,
            cache: options.cache.clone(),
            no_cache: options.no_cache,
            cache_limit: options.cache_limit,
            log_limit: options.log_limit,
        }
    }

    /// Whether a root needs nothing of a replica's machine. It blocks.
    pub(super) fn suits_a_host(&self, assignment: &Assignment) -> bool {
        let submission = assignment.submission.as_ref().filter(|_| assignment.was_accepted_as_movable);
        assignment.term.is_some()
            && submission.is_some_and(|it| it.encrypted_parameters.is_empty())
            && submission.is_some_and(|it| admission::is_self_contained(it, assignment.edition, &self.registry))
    }

    /// It blocks.
    pub(super) fn start_root(
        &self,
        assignment: &Assignment,
        may_have_begun: bool,
        program: &Path,
        release: &str,
    ) -> Result<Root> {
        assignment.start(&Site {
            folder: self.folder(&assignment.id),
            program,
            release,
            uploads: &self.uploads,
            orchestrator: &self.engines.url,
            token_file: &self.engines.token_file,
            listen: self.options.root_address(),
            default_cache: self.options.data.join("cache"),
            host_scratch: None,
            pass_env: &[],
            hides_gpus: false,
            bulletin: self.is_shared().then(|| replicas::bulletin_path(self)),
            shared_paths: &self.options.shared_path,
            may_have_begun,
        })
    }
}
