"""Writes KNOWN-ISSUES.md, and the README's list, from the open entries of journal/bugs. `--check` fails if they differ.

An open entry has the lines `Status: open`, `Class:` and `Group:` with a key of the tables here, and `Summary:` with a
sentence or two for users.
"""

import re
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CLASSES = {
    "A": "Lost data, wrong answers, leaks and repeated `once` commands",
    "B": "Crashes, hangs, memory, overlapping attempts, and runs that an ordinary event ends",
    "C": "Other broken promises and needless failures",
    "D": "Faults of tests and checks",
}
GROUPS = {
    "1": "Gates",
    "2": "Failed runs",
    "3": "Scripts",
    "4": "Commands' results",
    "5": "Pipelines",
    "6": "Rights and secrets",
    "7": "Groups and restores",
    "8": "Losses in wide jobs",
    "9": "Memory",
    "10": "The root's lease, and slow stores",
    "11": "`once` commands and frozen ones",
    "12": "Logs, reports and artifacts",
    "13": "Sandboxes' networks",
    "14": "The page",
    "15": "Caches",
    "16": "Objects in a bucket",
    "17": "Starting roots",
    "18": "Pools, drains and notices",
    "19": "Hosts' capacity",
    "20": "Disk, clocks and threads",
    "21": "Copies of trees",
    "22": "Local sinks",
    "23": "Kept and repeated streams",
    "24": "Keys and submissions",
    "25": "Tests and the manual",
}
# A `limit` is what no fix can end, and a `contract` is what the manual now says should happen.
CLOSED = ("fixed", "limit", "contract")
# With more of class A than this, the README has a line for each group.
README_LINES_MAX = 15
README_SECTION = re.compile(r"(?<=^## Known issues\n).*?(?=^## )", re.DOTALL | re.MULTILINE)


@dataclass
class Bug:
    name: str
    harm: str
    group: str
    summary: str

    def link(self) -> str:
        return f"[`{self.name}`](journal/bugs/{self.name}.md)"

    def line(self) -> str:
        return f"- {self.link()}: {self.summary}\n"


def open_bugs() -> list[Bug]:
    bugs = []
    for entry in sorted((ROOT / "journal/bugs").glob("*.md")):
        fields = dict(re.findall(r"^(Status|Class|Group|Summary): (.+)$", entry.read_text(), re.MULTILINE))
        if fields.get("Status") in CLOSED:
            continue
        is_filed = fields.get("Class") in CLASSES and fields.get("Group") in GROUPS and "Summary" in fields
        if fields.get("Status") != "open" or not is_filed:
            sys.exit(f"{entry} needs a status of {CLOSED}, or else `Status: open`, `Class:`, `Group:` and `Summary:`")
        bugs.append(Bug(entry.stem, fields["Class"], fields["Group"], fields["Summary"]))
    return bugs


def by_group(bugs: list[Bug]) -> dict[str, list[Bug]]:
    groups = {title: [bug for bug in bugs if bug.group == group] for group, title in GROUPS.items()}
    return {title: members for title, members in groups.items() if members}


def page(bugs: list[Bug]) -> str:
    text = (
        "# Known issues\n\n"
        "`python3 checks/known_issues.py` writes this page from [journal/bugs](journal/bugs). Many have a "
        "test in\n[checks/open-bugs](checks/open-bugs/run) that is expected to fail. What no fix can end is under\n"
        "[What Offshoot can't know](docs/limits.md#what-offshoot-cant-know).\n"
    )
    for harm, title in CLASSES.items():
        members = [bug for bug in bugs if bug.harm == harm]
        groups = [f"### {name}\n\n" + "".join(bug.line() for bug in own) for name, own in by_group(members).items()]
        text += f"\n## {title} ({len(members)})\n\n" + ("\n".join(groups) or "None is known.\n")
    return text


def readme_section(bugs: list[Bug]) -> str:
    worst = [bug for bug in bugs if bug.harm == "A"]
    lines = [bug.line() for bug in worst]
    if len(worst) > README_LINES_MAX:
        lines = [f"- **{name}:** {', '.join(bug.link() for bug in own)}\n" for name, own in by_group(worst).items()]
    harm = "can lose data, give a wrong answer, leak something or repeat a `once` command"
    opening = f"These {harm}:\n\n{''.join(lines)}\n" if worst else f"Those limits aside, no known bug {harm}.\n"
    return f"\n{opening}[Known issues](KNOWN-ISSUES.md) describes all {len(bugs)} open bugs.\n\n"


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
