"""An answer is right if it rests on one whole attempt at each command."""

from dataclasses import dataclass
from pathlib import Path

from groups.losses.shapes import LAST, Command


@dataclass
class Record:
    """What an attempt says of itself. Files map to their checksums and sizes, and are missing if it was cut short."""

    name: str
    began: float
    read: dict[str, str]
    made: dict[str, str]


def read_records(folder: Path) -> dict[str, Record]:
    def sums(line: str) -> dict[str, str]:
        return {file: total for total, file in (entry.rsplit(" ", 1) for entry in line.split(",") if entry)}

    records = {}
    for path in folder.iterdir():
        head, read, made, *_ = [*path.read_text().splitlines(), "", "", ""]
        if head:
            name, began = head.split()
            records[path.name] = Record(name, float(began), sums(read), sums(made))
    return records


def find_mistake(commands: dict[str, Command], records: dict[str, Record], answer: str) -> str | None:
    """Follows the answer back through the attempts that it rests on."""
    if answer not in records or records[answer].name != LAST or not records[answer].made:
        return f"the answer {answer!r} is of no whole attempt"
    makers = {made: record for record in records.values() for made in record.made.items()}
    used, unchecked = {LAST: records[answer]}, [records[answer]]
    while unchecked:
        reader = unchecked.pop()
        if odd := set(reader.read) ^ set(commands[reader.name].inputs):
            return f"{reader.name} lacked, or shouldn't have had, {sorted(odd)}"
        for file in reader.read.items():
            if (maker := makers.get(file)) is None:
                return f"{reader.name} read a {file[0]} that no attempt made"
            if maker.name not in used:
                used[maker.name] = maker
                unchecked.append(maker)
            elif used[maker.name] is not maker:
                return f"the answer mixes two attempts at {maker.name}"
    return None
