"""The figures of a load, from the reports of the services that shared it."""

from collections import Counter

from scale.load import MIX
from scale.root import Figures


def spread(seconds: list[float]) -> Figures:
    ranked = sorted(seconds)
    shares = {"median": 0.5, "p99": 0.99, "max": 1} if ranked else {}
    return {"runs": len(ranked)} | {
        name: round(ranked[min(int(share * len(ranked)), len(ranked) - 1)], 2) for name, share in shares.items()
    }


def combine(reports: list[Figures]) -> Figures:
    def added(held: bool, *kinds: str) -> Figures:
        """Each run is compared with its kind alone on the same service."""
        return spread(
            [
                run["seconds"] - report["alone_s"][run["kind"]]
                for report in reports
                for run in report["runs"]
                if run["held"] == held and run["kind"] in kinds and run["fate"] == "succeeded" and run["seconds"]
            ]
        )

    running = sum((Counter(report["running"]) for report in reports), Counter[str]())
    wrong = [message for report in reports for message in report["wrong"]]
    return {
        "runs": Counter(run["fate"] for report in reports for run in report["runs"]),
        "running_at_once": max(running.values(), default=0),
        "alone_s": {kind: [round(report["alone_s"][kind], 2) for report in reports] for kind in MIX},
        "added_s": {"all": added(False, *MIX)} | {kind: added(False, kind) for kind in MIX},
        "held_added_s": added(True, *MIX),
        "wrong": len(wrong),
        "first_wrong": wrong[:5],
    }
