"""Every claim that is checked. A checker's name is the claim's, and its docstring states it."""

from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

import check_commands
import check_dormancy
import check_endings
import check_engines
import check_failures
import check_keeping
import check_losses
import check_outputs
import check_service
import check_sharing
from record import History

Subject = TypeVar("Subject")

# These compare with the right outputs, so in a deployment the client checks them as its run ends.
NEED_BYTES: list[Callable[[History], Iterator[str]]] = [
    check_outputs.right_outputs,
    check_outputs.right_stdout,
    check_outputs.shown_bytes_are_final,
    check_outputs.staged_bytes_are_saved,
    check_outputs.acknowledgements_are_true,
    check_service.served_stdout_is_whole,
    check_service.followed_stdout_is_whole,
]
CLAIMS: list[Callable[[History], Iterator[str]]] = [
    *NEED_BYTES,
    check_outputs.finished_attempts,
    check_outputs.nothing_retracted,
    check_outputs.versions_go_forward,
    check_outputs.acknowledgements_stand,
    check_outputs.status_is_exact,
    check_commands.outputs_wait_for_commands,
    check_commands.results_follow_outputs,
    check_commands.inputs_end_truly,
    check_commands.unread_work_runs,
    check_commands.retries_are_exact,
    check_commands.retries_pause,
    check_commands.width_is_kept,
    check_commands.endings_are_reported,
    check_commands.finally_waits,
    check_commands.cache_is_kept,
    check_keeping.settled_work_stays_done,
    check_keeping.unchanged_work_is_reused,
    check_keeping.folders_come_from_successes,
    check_sharing.replacements_wait,
    check_sharing.pools_keep_their_size,
    check_sharing.engines_are_fresh,
    check_sharing.workers_start_once,
    check_sharing.shared_files_come_once,
    check_sharing.services_come_first,
    check_engines.memory_bounded,
    check_engines.orphans_stop,
    check_dormancy.only_the_latest_thaws,
    check_dormancy.protected_commands_survive,
    check_engines.redone_through_parent,
    check_losses.no_false_death,
    check_engines.once_runs_once,
    check_engines.saved_work_stays_done,
    check_engines.items_fail_alone,
    check_engines.little_is_redone,
    check_engines.drained_engines_leave,
    check_endings.no_hang,
    check_endings.survives,
    check_endings.deadline_kept,
    check_endings.attempts_bounded,
    check_endings.events_are_well_formed,
    check_endings.one_root,
    check_endings.cancel_is_prompt,
    check_endings.success_is_prompt,
    check_endings.nothing_left,
    check_failures.others_keep_going,
    check_failures.finally_runs,
    check_failures.last_lines_are_logged,
    check_failures.logs_keep_attempts_apart,
    check_failures.secrets_stay_hidden,
    check_service.one_run_for_a_key,
    check_service.accepted_runs_stay,
    check_service.endings_stand,
    check_service.requests_stand,
    check_service.waiting_gives_the_ending,
]


def violations(subject: Subject, claims: Sequence[Callable[[Subject], Iterator[str]]]) -> dict[str, str]:
    """The first violation of each claim that a history or a machine's log breaks."""
    firsts = {claim.__name__: next(claim(subject), None) for claim in claims}
    return {name: first for name, first in firsts.items() if first}
