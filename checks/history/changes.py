"""The changes for which a stored run may be refused, found in a program's text without the product's help."""

import re

_COMMAND = r"\b(sh|exec|steps)\("
_SINK = r"\b(write|append|write_files|publish|stdout)\("
_TWO_COMMANDS = f"{_COMMAND}.*{_COMMAND}"
_SINKS_RESULT = rf"(\blet \w+ =|\beach\(|\bafter:)[^\n]*{_SINK}|{_SINK}[^\n]*\n +\}}"
# The start of a script, as far as any place in it.
_IN_SCRIPT = r"""(\bsh\(|: )(?P<quote>'''|")(?:(?!(?P=quote)).)*"""

# By the last release that had the old meaning, oldest first: each change's name, and patterns that must all be found.
_CHANGED_AFTER = {
    "e4f34fd": {
        "scripts": [r"\b(sh|steps)\("],
        "streams of files": [r"\b(read_files|file|chunks|content_chunks|untar)\(|\.files\b"],
        "`gzip`": [r"\bgzip\("],
        "a sink's result": [_SINKS_RESULT],
        "an `each` of commands that may be read in part": [
            r"\beach\(",
            _COMMAND,
            rf"\| {_COMMAND}|\b(take|first|zip)\(",
        ],
        "a step after `&&`, `||` or `??`": [r"&&|\|\||\?\?"],
    },
    "7c2986b": {
        "`read_files` or `write_files`": [r"\b(read|write)_files\("],
        "`parse_json`": [r"\bparse_json\b"],
        "an unread value that could fail": [r"\b(to_int|unwrap)\("],
        "commands beside `live` or `once`": [r"\b(live|once):", _TWO_COMMANDS],
    },
    "c1bc4a6": {
        "`image`": [r"\bimage\s*:"],
        "an engine's `memory` or `disk`": [r"\b(memory|disk)\s*:"],
        "`read_files` or `read_git` beside commands and `on`": [r"\bread_(files|git)\(", _COMMAND, r"\bon \w"],
        "`read` beside `skip`": [r"\bread\(", r"\bskip\("],
        "an `each` beside `live`": [r"\beach\(", r"\blive:"],
    },
    "25e31cf": {
        "`untar`, `inside` or `parse_csv`": [r"\b(untar|inside|parse_csv)\b"],
        "`approval`": [r"\bapproval\("],
        "`mounted`": [r"\bmounted:"],
        "`steps` with an input": [r"\| steps\("],
        "an unused value that could fail": [r"\b(to_int|unwrap)\("],
        "a source beside a sink's result": [r"\bread(_files|_git)?\(", _SINKS_RESULT],
    },
    "616db0ab": {
        "a named pool whose settings wait for a step": [r"\blet \w+ = pool\([^)]*\|"],
        "a chain of commands on a named pool": [
            r"\blet \w+ = pool\([\s\S]*(\blet \w+ = (exec|sh)\(.* on \w+\b.*\n\s*){4}"
        ],
        "`after`": [r"after\s*:"],
        "`try`, `keep_going` or `stop_early`": [r"\btry \{|\b(keep_going|stop_early):"],
        "`gunzip`, `unzstd` or `tar`": [r"\b(gunzip|unzstd|tar)\("],
        "the cache or `--reuse`": [r"\b(cache|cache_folders|dependency_folders):|--reuse"],
        "`keep`, `keep_optional` or `emit`": [r"\b(keep|keep_optional|emit):"],
        "secrets": [r"\bSecret\b"],
        "`repeatable`": [r"\brepeatable:"],
        "`check: false`": [r"\bcheck:(?!\s*(true\b|\[))"],
        "a command's input beside another command or `fail`": [
            rf"\|\s*{_COMMAND}|\b(stdin|pipes):",
            rf"{_TWO_COMMANDS}|\bfail\(|\btreatment .*\btreatment ",
        ],
        "`read_files` beside `write_files` or commands": [r"\bread_files\(", rf"\bwrite_files\(|{_COMMAND}"],
        "`take` or `first` beside commands and a sink's result": [r"\b(take|first)\(", _COMMAND, _SINKS_RESULT],
        "`stdin()`": [r"\bstdin\("],
        "`s3://` paths": ["s3://"],
        "`checkpoint`": [r"\bcheckpoint(_files)?:"],
    },
    "bf8c07d9": {
        "`tar` or `inside`": [r"\b(tar|inside)\("],
        "`OFFSHOOT_STEP_ID` beside `each`": ["OFFSHOOT_STEP_ID", r"\beach\("],
        "a script with a pipeline, a job or a substitution": [
            _IN_SCRIPT + r"((?<!\|)\|(?!\|)|(?<![&<>])&(?![&>])|[<>]\(|\b(coproc|setsid|wait)\b|`|\$\((?!\())"
        ],
    },
}


def used(release: str, text: str) -> set[str]:
    """The names of those that have come since `release`."""
    tables = list(_CHANGED_AFTER.values())[list(_CHANGED_AFTER).index(release) :]
    return {
        name
        for table in tables
        for name, patterns in table.items()
        if all(re.search(pattern, text, re.DOTALL) for pattern in patterns)
    }


def named_in(refusal: str) -> set[str]:
    """An old `emit` or `checkpoint` no longer compiles, so the product needs no list for it."""
    if "`emit` needs `emit_when`" in refusal:
        return {"`keep`, `keep_optional` or `emit`"}
    if "is no longer valid" in refusal and "`checkpoint_files`" in refusal:
        return {"`checkpoint`"}
    return {name for names in re.findall("what has changed since: (.*)", refusal) for name in names.split("; ")}
