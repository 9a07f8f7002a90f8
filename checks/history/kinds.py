"""The kinds of fault, grouped by what the promises allow each to cost."""

# Over well within the lease, so nothing may restart.
GENTLE = frozenset({"reset", "reset_all", "pause", "pause_root", "blink", "second_root"})
MOVES = frozenset({"hand_off", "drain", "sigterm"})
# The victims and all below them must stop within the lease.
ENGINE_LOSSES = frozenset({"kill", "wave", "kill_replacement", "freeze", "partition"})
ROOT_KILLS = frozenset({"kill_root", "power_loss"})
CANCELS = frozenset({"cancel", "interrupt"})
# The state folder forgets what it had made durable, so `resume` may refuse.
REWINDS = frozenset({"older_state", "shortened_journal"})
# These take or outlast a lease, or stop the root.
HARMFUL = ENGINE_LOSSES | ROOT_KILLS | CANCELS | {"freeze_root", "kill_guard"}
NETWORK = frozenset({"reset", "reset_all", "blink", "partition"})
