"""The Markdown table."""

from collections.abc import Iterator, Sequence
from statistics import median

from harness.rows import Figure, Row
from harness.session import Contender

HEADER = "| Row | Figure | Median | Worst | Target | Result |\n|---|---|---:|---:|---:|---|"


def number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{round(value, 3):.3g}"


def line(*cells: str) -> str:
    return f"| {' | '.join(cells)} |"


def worst(figure: Figure, samples: Sequence[float]) -> float:
    return min(samples) if figure.more_is_better else max(samples)


def verdict(figure: Figure, target: float | None, value: float, judged: bool) -> tuple[str, str]:
    if target is None:
        return "", ""
    met = value >= target if figure.more_is_better else value <= target
    text = f"{'≥' if figure.more_is_better else '≤'} {number(target)}{' (worst)' if figure.judge_worst else ''}"
    return text, ("met" if met else "**missed**") if judged else ""


def comparison(row: Row, figure: Figure, ours: list[float], other: Contender, judged: bool) -> Iterator[str]:
    theirs = other.samples[figure.name]
    yield line(row.name, f"{figure.name}, {other.name}", number(median(theirs)), number(worst(figure, theirs)), "", "")
    if median(theirs) > 0 and worst(figure, theirs) > 0:
        ratio, of_worst = median(ours) / median(theirs), worst(figure, ours) / worst(figure, theirs)
        result = verdict(figure, figure.peer_targets.get(other.name), ratio, judged)
        yield line(row.name, f"{figure.name}, ours ÷ {other.name}", number(ratio), number(of_worst), *result)


def row_lines(row: Row, contenders: list[Contender], judged: bool) -> Iterator[str]:
    for contender in contenders:
        if contender.failure is not None:
            reason = contender.failure.partition("\n")[0].replace("|", "/")
            yield line(row.name, contender.name, "", "", "", f"**failed**: {reason}")
    if contenders[0].failure is not None:
        return
    for figure in row.figures:
        ours = contenders[0].samples[figure.name]
        middle, bad = median(ours), worst(figure, ours)
        result = verdict(figure, figure.target, bad if figure.judge_worst else middle, judged)
        yield line(row.name, figure.name, number(middle), number(bad), *result)
        for other in contenders[1:]:
            if other.failure is None and other.samples[figure.name]:
                yield from comparison(row, figure, ours, other, judged)
