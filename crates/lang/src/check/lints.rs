//! Refuses what has a meaning, but would let a failed check or lost data pass in silence. A stored run is spared.

use super::Checker;
use super::types::Ty;
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::{
    Stopping, Wiring, find_stopping, parted_playlists, racing_tries, runs_once, unawaited_approval, unheeded_tries,
};
use offshoot_graph::Op;

impl Checker<'_> {
    pub fn lint(&mut self, is_mistake: bool, span: Span, title: &str, help: &str) {
        if is_mistake && self.diagnostics.wants_lints() {
            self.report(Diagnostic::at(span, title).help(help));
        }
    }

    /// Once every graph is closed. Lets only readers that have started stop a command with `check: false`.
    pub fn settle_stopping(&mut self) {
        let wiring = Wiring::new(&self.builder);
        let found = find_stopping(&wiring, self.registry).into_iter().map(|(id, at, stopping)| {
            let output = wiring.sketch(id).draft.nodes[at].outputs[0];
            let command = self.unchecked.range(..=output).next_back().filter(|(_, (end, _))| output < *end);
            (id, at, stopping, command.map(|(_, (_, span))| *span))
        });
        let mut mistakes = std::collections::BTreeMap::new();
        for (id, at, stopping, span) in Vec::from_iter(found) {
            if let Op::Command(command) = &mut self.builder.graphs[id as usize].0.nodes[at].op {
                command.is_stoppable = !matches!(stopping, Stopping::Never | Stopping::BeforeCommand);
            }
            mistakes.extend(span.filter(|_| stopping > Stopping::ByReaders).map(|span| (span, stopping)));
        }
        for (span, stopping) in mistakes {
            let (title, help) = match stopping {
                Stopping::WithOtherItems => (
                    "a command with `check: false` is stopped with its readers, and a reader of this one's `each` may stop early",
                    "to run every item, read the `status`, or list the statuses, as in `check: [0, 1]`; to stop with the \
                     reader, give the `each` `stop_early: true`",
                ),
                Stopping::BeforeCommand => (
                    "a command with `check: false` is stopped with its readers, and the command that reads this one's `each` may \
                     stop early",
                    "to run every item, read the `status`, or list the statuses, as in `check: [0, 1]`; to stop early, give \
                     the `each` `stop_early: true`, and put a `take` behind it",
                ),
                _ => (
                    "a command with `check: false` is stopped with its readers, and this one's may never start",
                    "to run it to its end, read its `status`, or list the statuses, as in `check: [0, 1]`; to run it only \
                     for a reader, move it next to that reader",
                ),
            };
            self.lint(true, span, title, help);
        }
    }

    /// Once every graph is closed.
    pub fn lint_approvals(&mut self) {
        if !self.approvals.is_empty()
            && let Some(answer) = unawaited_approval(&Wiring::new(&self.builder))
        {
            self.lint(
                true,
                self.approvals[&answer],
                "a command would start before this answer, which comes late in an input that may never end",
                "give that command the approval in its `after`, or `live: true` if it is meant to start at once",
            );
        }
    }

    /// Once every graph is closed.
    pub fn lint_playlists(&mut self) {
        if self.playlists.is_empty() {
            return;
        }
        for files in parted_playlists(&Wiring::new(&self.builder), self.playlists.keys().copied()) {
            self.lint(
                true,
                self.playlists[&files],
                "a step between this `playlist` and `write_files` may drop or reorder the files that it names",
                "move that step in front of the `playlist`",
            );
        }
    }

    /// For the type of `to_json`'s or `parse_json`'s items.
    pub fn lint_json(&mut self, item: &Ty, span: Span) {
        self.lint(
            item.contains(|part| matches!(part, Ty::Option(inner) if matches!(**inner, Ty::Option(_)))),
            span,
            "JSON has one `null`, so it can't tell `none` from `some(none)`",
            "put the inner option in a record, or make one option of the two with `?? none`",
        );
    }

    pub fn lint_finally(&mut self, body: offshoot_graph::GraphId, span: Span) {
        self.lint(
            self.builder.reaches(body, runs_once),
            span,
            "`finally` can't hold a `once` or `live` command",
            "it runs again at the end of each `resume`, so make the command safe to repeat",
        );
    }

    /// Once every graph is closed.
    pub fn lint_tries(&mut self) {
        if self.tries.is_empty() || !self.diagnostics.wants_lints() {
            return;
        }
        for body in unheeded_tries(&self.builder, self.registry) {
            self.lint(
                true,
                self.tries[&body],
                "what this `try` gives is saved even if it fails half-way, and nothing reads its `ok` or `failures`",
                "save it under `if result.ok { ... }`, or report the failure; `if result.ok {}` says that any part will do",
            );
        }
        for body in racing_tries(&self.builder, self.registry) {
            self.lint(
                true,
                self.tries[&body],
                "a step outside this `try` could fail on output that a command inside takes back if its input fails. \
                 That input may never end, so timing would decide which failure counts",
                "move that step inside the `try`, or move what could fail on `stdin()` or `live` output in front of the `try`",
            );
        }
    }
}
