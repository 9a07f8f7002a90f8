"""Turns a seed into a workload, its options and a schedule of faults."""

from dataclasses import dataclass
from random import Random

from catalogue import PROGRAMS
from check_engines import PROTECTED_AFTER_SECONDS
from kinds import ENGINE_MOVES, GENTLE, NETWORK, REWINDS
from record import Settings
from workloads import MIB, Workload

_ENGINE_FAULTS = ["kill", "kill", "kill", "wave", "kill_replacement", "freeze", "partition", "kill_guard"]
_ENGINE_FAULTS += ["damaged_cache"]
_ROOT_FAULTS = [
    *["kill_root", "kill_root", "power_loss", "power_loss", "torn_journal", "freeze_root"],
    *["cancel", "interrupt", "starve", "changed_source", *sorted(REWINDS)],
]
_CUES = [None] * 7 + ["output_acknowledged", "output_progress", "engine_started", "engine_finished"]
_CUES += ["command_finished"] * 2
_FOR_HOLDERS = {"kill", "freeze", "partition", "pause", "blink", "reset", "drain", "sigterm"}
# Runs with one family of faults can be held to stricter claims than mixed ones.
_THEMES = {
    "gentle": (sorted(GENTLE), 2),
    "moves": (sorted(ENGINE_MOVES), 2),
    "engines": (_ENGINE_FAULTS, 5),
    "root": (_ROOT_FAULTS, 4),
    "mixed": (sorted(GENTLE | ENGINE_MOVES) + _ENGINE_FAULTS + _ROOT_FAULTS, 6),
}
# These leave the machines of the commands alone.
_ABOVE_COMMANDS = ["kill_parent", "freeze_parent", "cut_off_parent", "drain_parent", "kill_root", "freeze_root"]
_RECOVERY_CUES = ["engine_requested", "engine_started", "engine_started", "command_started", None]
FAULTS = sorted({*_THEMES["mixed"][0], *_ABOVE_COMMANDS})


@dataclass
class Step:
    kind: str
    # Seconds after the previous step, or after the root got its first engine.
    wait: float
    # An event to wait for after that, so that the fault races with what follows it.
    cue: str | None
    # Whether to wait for an engine that only holds output, and strike that.
    at_holder: bool = False


@dataclass
class Plan:
    name: str
    workload: Workload
    settings: Settings
    options: list[str]
    refuse: float
    starts_starved: bool
    steps: list[Step]


def make_plan(seed: int, only: list[str], faults: list[str], has_network: bool) -> Plan:
    random = Random(seed)
    names = only or list(PROGRAMS)
    name = random.choices(names, [PROGRAMS[name][1] for name in names])[0]
    workload = PROGRAMS[name][0](random)
    theme = random.choices(list(_THEMES), [weight for _, weight in _THEMES.values()])[0]
    aimed = _ABOVE_COMMANDS * ("dormant" in workload.traits)
    kinds = [kind for kind in faults or _THEMES[theme][0] + aimed * 2 if _applies(kind, workload, has_network)]
    settings = Settings(
        lease=2.0 if set(kinds) <= GENTLE | ENGINE_MOVES else random.choice([1.0, 1.0, 1.5]),
        memory=random.choice([64, 64, 256]) * MIB,
        attempts=3 if name == "poison" else 50,
        small_spool=random.random() < 0.25 or "outgrows_spool" in workload.traits,
        capacity=workload.engines + random.randrange(3) if random.random() < 0.25 else None,
    )
    count = random.choice([1, 1, 2, 2, 3, 4, 6]) if kinds else 0
    spans = [workload.seconds / (3 if index else 1) for index in range(count)]
    steps = [Step(random.choice(kinds), random.uniform(0, span), random.choice(_CUES)) for span in spans]
    for step in steps:
        step.at_holder = step.kind in _FOR_HOLDERS and random.random() < (0.6 if "holds" in workload.traits else 0.1)
    if first_kinds := [kind for kind in aimed if kind in kinds]:
        first = Step(random.choice(first_kinds), random.uniform(PROTECTED_AFTER_SECONDS, workload.seconds), None)
        recovery = (Step(step.kind, random.choice([0, step.wait]), random.choice(_RECOVERY_CUES)) for step in steps[1:])
        steps = [first, *recovery]
    if "damaged_cache" in kinds and random.random() < 0.5:
        steps.insert(0, Step("damaged_cache", random.uniform(0, workload.seconds / 4), None))
    refuse = random.choice([0, 0, 0, 0, 0.2])
    starts_starved = theme == "root" and _applies("starve", workload, has_network) and random.random() < 0.1
    options = draw_options(random, workload, settings) + _local_options(random, settings)
    return Plan(name, workload, settings, options, refuse, starts_starved, steps)


def _applies(kind: str, workload: Workload, has_network: bool) -> bool:
    if "poison" in workload.traits:
        return False
    if kind in REWINDS:
        # A folder that has forgotten an outside effect can't know that it happened.
        return "once" not in workload.traits
    if kind == "damaged_cache":
        return "cached" in workload.traits or "folders" in workload.traits
    if kind == "starve":
        # Only the built-in orchestrator can be told to refuse one root.
        return not {"warm", "own_orchestrator"} & {*workload.traits}
    if kind == "changed_source":
        return "source" in workload.inputs
    return has_network or kind not in NETWORK


def draw_options(random: Random, workload: Workload, settings: Settings) -> list[str]:
    """The options that suit any orchestrator."""
    options = [
        f"--lease={settings.lease * 1000:.0f}ms",
        f"--memory={settings.memory // MIB}MiB",
        f"--attempts={settings.attempts}",
    ]
    options += [option for option, chance in (("--relay", 0.15), ("--no-ask-ahead", 0.1)) if random.random() < chance]
    if settings.small_spool:
        options.append(f"--spool={workload.small_spool // MIB}MiB")
    return options


def _local_options(random: Random, settings: Settings) -> list[str]:
    options = [f"--seed={random.randrange(1 << 30)}"]
    if random.random() < 0.2:
        options.append("--delay=0.02..0.3")
    if settings.capacity:
        options.append(f"--capacity={settings.capacity}")
    return options
