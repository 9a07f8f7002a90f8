"""Writes KNOWN-ISSUES.md, and the README's list, from the open entries of journal/bugs. `--check` fails if they differ.

An open entry has the lines `Status: open`, `Part: 1`, `2` or `3`, and `Summary:` with a sentence or two for users.
"""

import re
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PARTS = {
    "1": "Lost data, wrong answers, leaks and repeated `once` commands",
    "2": "Hangs, memory, overlapping attempts, and runs that an ordinary event ends",
    "3": "Other broken promises and needless failures",
}
# A `limit` is what no fix can end, and a `contract` is what the manual now says should happen.
CLOSED = ("fixed", "limit", "contract")
README_SECTION = re.compile(r"(?<=^## Known issues\n).*?(?=^## )", re.DOTALL | re.MULTILINE)


@dataclass
class Bug:
    name: str
    part: str
    summary: str

    def line(self) -> str:
        return f"- [`{self.name}`](journal/bugs/{self.name}.md): {self.summary}\n"


def open_bugs() -> list[Bug]:
    bugs = []
    for entry in sorted((ROOT / "journal/bugs").glob("*.md")):
        fields = dict(re.findall(r"^(Status|Part|Summary): (.+)$", entry.read_text(), re.MULTILINE))
        if fields.get("Status") in CLOSED:
            continue
        if fields.get("Status") != "open" or fields.get("Part") not in PARTS or "Summary" not in fields:
            sys.exit(f"{entry} needs a status of {CLOSED}, or else `Status: open`, a `Part:` and a `Summary:`")
        bugs.append(Bug(entry.stem, fields["Part"], fields["Summary"]))
    return bugs


def page(bugs: list[Bug]) -> str:
    text = (
        "# Known issues\n\n"
        "`python3 checks/known_issues.py` writes this page from [journal/bugs](journal/bugs). Most have a "
        "test in\n[checks/open-bugs](checks/open-bugs/run) that is expected to fail. What no fix can end is under\n"
        "[What Offshoot can't know](docs/limits.md#what-offshoot-cant-know).\n"
    )
    for part, title in PARTS.items():
        lines = [bug.line() for bug in bugs if bug.part == part]
        text += f"\n## {title} ({len(lines)})\n\n" + ("".join(lines) or "None is known.\n")
    return text


def readme_section(bugs: list[Bug]) -> str:
    worst = [bug.line() for bug in bugs if bug.part == "1"]
    harm = "can lose data, give a wrong answer, leak something or repeat a `once` command"
    opening = f"These {harm}:\n\n{''.join(worst)}\n" if worst else f"Those limits aside, no known bug {harm}.\n"
    return f"\n{opening}[Known issues](KNOWN-ISSUES.md) lists all {len(bugs)} open bugs.\n\n"


def main() -> None:
    bugs = open_bugs()
    readme = ROOT / "README.md"
    wanted = {
        ROOT / "KNOWN-ISSUES.md": page(bugs),
        readme: README_SECTION.sub(lambda _: readme_section(bugs), readme.read_text()),
    }
    for path, text in wanted.items():
        if sys.argv[1:] != ["--check"]:
            path.write_text(text)
        elif path.read_text() != text:
            sys.exit(f"{path.name} is out of date. Run `python3 checks/known_issues.py`.")


if __name__ == "__main__":
    main()
