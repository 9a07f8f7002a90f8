"""Completes each client's history with what the machines logged: faults, processes and traces."""

from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from deployment import site
from deployment.evidence import SIGHT_SLACK_SECONDS, Log, Outage, Sighting
from deployment.strikes import STRIKES
from observer import read_traces
from record import Fault, History, Json, Process

# "If a whole machine is paused, its commands may run for a moment when it wakes."
WAKING_SECONDS = 0.5
# Faults this long after a run's end can still hold up its engines' exits.
_AFTERMATH_SECONDS = 6.0
# A machine's outage must outlast the lease by this much before it surely ends it.
_LEASE_MARGIN_SECONDS = 0.5


@dataclass
class Run:
    seed: str
    home: Log
    history: History
    broken: dict[str, str]
    # Whether its client saw it through.
    is_concluded: bool
    # The processes of those of its engines that a look caught.
    engines: dict[int, Sighting] = field(default_factory=dict)

    def has_roots_on(self, log: Log) -> bool:
        return log is self.home

    def role_of(self, log: Log) -> str:
        """What that machine is to this run: root, host, orchestrator, store, or nothing."""
        if self.has_roots_on(log):
            return "root"
        is_needed = log.role in (site.HOST, site.ORCHESTRATOR) or (log.role == site.STORE and self.history.needs_store)
        return log.role if is_needed else ""


def merge(runs: list[Run], owners: dict[Path, Log]) -> None:
    by_name = {log.name: log for log in owners.values()}
    logs = list(by_name.values())
    _find_engines(runs, [log for log in logs if log.role == site.HOST])
    guards: dict[Sighting, list[Sighting]] = defaultdict(list)
    roots: dict[str, list[Sighting]] = defaultdict(list)
    for log in logs:
        for life in (life for lives in log.sightings.values() for life in lives):
            if life.role == "guard" and (engine := log.find(life.parent, life.first)):
                guards[engine].append(life)
            elif life.role == "root":
                roots[life.run].append(life)
    strikes = [(log, line) for log in logs for line in log.of("strike")]
    outages = [(log, outage) for log in logs for outage in log.outages]
    for run in runs:
        names = {run.seed, *(run.history.served.ids if run.history.served else [])}
        own = [*run.engines.values(), *(root for name in names for root in roots[name])]
        _join_events(run.history)
        _add_processes(run, own, guards)
        _add_traces(run, owners)
        began, ended = run.history.roots[0].started, run.history.roots[-1].ended
        victims = {*own, *(guard for life in own for guard in guards[life])}
        for log, line in strikes:
            if began - _AFTERMATH_SECONDS < line["until"] and line["time"] < ended + _AFTERMATH_SECONDS:
                _add_strike(run, log, line, victims)
        for log, outage in outages:
            if began - _AFTERMATH_SECONDS < outage.until and outage.time < ended + _AFTERMATH_SECONDS:
                if outage.peer:
                    _add_split(run, [log, by_name[outage.peer]], outage)
                else:
                    _add_outage(run, log, outage)
        run.history.faults.sort(key=lambda fault: fault.time)


def _find_engines(runs: list[Run], hosts: list[Log]) -> None:
    """Events name an engine's pid but not its machine. An engine that two processes would fit stays unknown."""
    claimants: dict[Sighting, set[tuple[str, int]]] = defaultdict(set)
    for run in runs:
        for start in run.history.events("engine_started"):
            lives = [life for host in hosts if (life := host.find(start["pid"], start["time"]))]
            if len(lives) == 1 and lives[0].role == "engine":
                run.engines[start["engine"]] = lives[0]
                claimants[lives[0]].add((run.seed, start["engine"]))
    for run in runs:
        run.engines = {engine: life for engine, life in run.engines.items() if len(claimants[life]) == 1}


def _join_events(history: History) -> None:
    """The service gives the events of all its roots as one file, so they go under the first."""
    if history.served:
        events = [event for root in history.roots for event in root.events]
        for root in history.roots:
            root.events = []
        history.roots[0].events = events


def _add_processes(run: Run, own: list[Sighting], guards: dict[Sighting, list[Sighting]]) -> None:
    """Pids repeat across machines, so each process gets its sighting's `id` instead."""
    known = run.history.processes
    for life in own:
        known[id(life)] = Process(id(life), life.role, id(life), life.last, life.peak_rss)
        for guard in guards[life]:
            known[id(guard)] = Process(id(guard), guard.role, id(life), guard.last, guard.peak_rss)
    for start in run.history.events("engine_started"):
        start["pid"] = id(run.engines[start["engine"]]) if start["engine"] in run.engines else 0


def _add_traces(run: Run, owners: dict[Path, Log]) -> None:
    for record, log in owners.items():
        wakes = [pause.until for pause in log.outages if pause.what == "paused"]
        for trace in read_traces(record / "traces" / run.seed / "trace"):
            engine = log.find(trace.engine, trace.time)
            is_waking = any(abs(trace.time - wake) < WAKING_SECONDS for wake in wakes)
            # The engine stands for its command. A trace with no process is held to no lease.
            trace.pid = id(engine) if engine and not is_waking else 0
            trace.machine = log.name
            run.history.traces.append(trace)
    run.history.traces.sort(key=lambda trace: trace.time)


def _add_strike(run: Run, log: Log, line: Json, victims: set[Sighting]) -> None:
    kind, time, until = line["fault"], line["time"], line["until"]
    role, victim = STRIKES[kind][0], log.find(line["pid"], time)
    if role in (site.HOST, site.ORCHESTRATOR):
        _add(run, kind, time, until, log, role == site.ORCHESTRATOR or bool(_engines_on(run, log, time)))
    elif (role == site.SERVICE and run.has_roots_on(log)) or victim in victims:
        fault = _add(run, kind, time, until, log, True)
        fault.engines = [engine for engine, life in run.engines.items() if life is victim]
    elif role == "engine" and _has_unplaced_loss(run):
        _add(run, "strike_on_unknown_engine", time, until, log, False)


def _has_unplaced_loss(run: Run) -> bool:
    """An engine that was lost before it took a subgraph, or that no look caught, may have been any."""
    return any(loss["engine"] not in run.engines for loss in run.history.events("engine_lost"))


def _add_outage(run: Run, log: Log, outage: Outage) -> None:
    if not (role := run.role_of(log)):
        return
    kind = f"{role}_{outage.what}"
    if outage.what in ("paused", "cut_off") and role in ("root", site.HOST) and not _ends_leases(run, outage):
        kind += "_briefly"
    engines = _engines_on(run, log, outage.time)
    _add(run, kind, outage.time, outage.until, log, log.role != site.HOST or bool(engines)).engines = engines


def _add_split(run: Run, pair: list[Log], outage: Outage) -> None:
    """Only the root's own children are known to have no other way to their parent."""
    roles = {run.role_of(log) for log in pair}
    if "" in roles:
        return
    hosts = [log for log in pair if log.role == site.HOST]
    touches = all(_engines_on(run, host, outage.time) for host in hosts)
    if roles == {"root", site.STORE}:
        _add(run, "root_store_split", outage.time, outage.until, pair[0], touches)
    elif daemons := sorted(roles & {site.STORE, site.ORCHESTRATOR}):
        _add(run, f"{daemons[-1]}_split", outage.time, outage.until, pair[0], touches)
    elif roles == {"root", site.HOST} and _ends_leases(run, outage):
        children = {start["engine"] for start in run.history.events("engine_started") if start["depth"] == 1}
        engines = [engine for engine in _engines_on(run, hosts[0], outage.time) if engine in children]
        _add(run, "host_split", outage.time, outage.until, hosts[0], touches).engines = engines
    elif hosts:
        _add(run, "split", outage.time, outage.until, hosts[0], touches)


def _ends_leases(run: Run, outage: Outage) -> bool:
    return outage.until - outage.time > run.history.settings.lease + _LEASE_MARGIN_SECONDS


def _engines_on(run: Run, log: Log, time: float) -> list[int]:
    return [
        engine
        for engine, life in run.engines.items()
        if life.machine == log.name and life.first < time <= life.last + SIGHT_SLACK_SECONDS
    ]


def _add(run: Run, kind: str, time: float, until: float, log: Log, touches: bool) -> Fault:
    roots = run.history.roots
    index = max((index for index, root in enumerate(roots) if root.started <= time), default=0)
    landed = touches and roots[0].started < until and time < roots[-1].ended
    run.history.faults.append(Fault(kind, time, index, until, landed=landed, machine=log.name))
    return run.history.faults[-1]
