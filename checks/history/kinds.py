"""The kinds of fault, grouped by what the promises allow each to cost."""

# Over well within the lease, so nothing may restart.
GENTLE = frozenset({"reset", "reset_all", "pause", "pause_root", "blink", "second_root"})
ENGINE_MOVES = frozenset({"hand_off", "drain", "sigterm"})
MOVES = ENGINE_MOVES | {"drain_host"}
# The victims and all below them must stop within the lease.
ENGINE_LOSSES = frozenset({"kill", "wave", "kill_replacement", "freeze", "partition"}) | {
    f"host_{what}" for what in ("power_loss", "destroyed", "paused", "cut_off", "split")
}
ROOT_KILLS = frozenset({"kill_root", "power_loss", "root_power_loss", "root_destroyed"})
# The root lives on, and all its engines must stop within the lease.
ROOT_ABSENCES = frozenset({"freeze_root", "root_paused", "root_cut_off"})
# Too close to the lease to say whether it ran out.
CLOSE_CALLS = frozenset(f"{role}_{what}_briefly" for role in ("host", "root") for what in ("paused", "cut_off"))
CANCELS = frozenset({"cancel", "interrupt"})
# The state folder forgets what it had made durable, so `resume` may refuse.
REWINDS = frozenset({"older_state", "shortened_journal"})
# These take or outlast a lease, or stop the root.
HARMFUL = ENGINE_LOSSES | ROOT_KILLS | ROOT_ABSENCES | CLOSE_CALLS | CANCELS
HARMFUL |= {"kill_guard", "strike_on_unknown_engine", "split"}
STORE_FAULTS = frozenset({"store_paused", "store_cut_off", "store_split", "root_store_split"})
# These keep the store's answers from the root.
STORE_ABSENCES = (STORE_FAULTS - {"store_split"}) | {"root_cut_off", "root_cut_off_briefly"}
NETWORK = frozenset({"reset", "reset_all", "blink", "partition", "cut_off_parent"})
SERVICE_FAULTS = frozenset({"kill_service", "freeze_service", "stop_service"})
# These hit nothing that a running subgraph needs, so they may only make it wait.
BYSTANDERS = {
    *SERVICE_FAULTS,
    *STORE_FAULTS,
    *("kill_host", "freeze_host", "kill_orchestrator", "freeze_orchestrator", "stop_orchestrator"),
    *(f"orchestrator_{what}" for what in ("power_loss", "destroyed", "paused", "cut_off", "split")),
}
