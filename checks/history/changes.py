"""The changes for which a stored run may be refused, found in a program's text without the product's help."""

import re

_COMMAND = r"\b(sh|exec|steps)\("
_SINK = r"\b(write|append|write_files|stdout)\("
_TWO_COMMANDS = f"{_COMMAND}.*{_COMMAND}"

# By the last release that had the old meaning, oldest first: each change's name, and patterns that must all be found.
_CHANGED_AFTER = {
    "e4f34fd": {
        "scripts": [r"\b(sh|steps)\("],
        "streams of files": [r"\b(read_files|file|chunks|content_chunks|untar)\(|\.files\b"],
        "`gzip`": [r"\bgzip\("],
        "a sink's result": [rf"(\blet \w+ =|\beach\()[^\n]*{_SINK}|{_SINK}[^\n]*\n +\}}"],
        "an `each` of commands that may be read in part": [
            r"\beach\(",
            _COMMAND,
            rf"\| {_COMMAND}|\b(take|first|zip)\(",
        ],
        "a step after `&&`, `||` or `??`": [r"&&|\|\||\?\?"],
    },
    "7c2986b": {
        "globs": [r"\bread_files\(|\b(keep|keep_optional|emit):"],
        "`tar` or `untar`": [r"\b(un)?tar\("],
        "`parse_json`": [r"\bparse_json\b"],
        "`s3://` paths": ["s3://"],
        "`try` or `stop_early`": [r"\btry \{|\bstop_early:"],
        "`<(...)` or `>(...)` in a script": [r"<\(|[ =]>\("],
        "an unread value that could fail": [r"\b(to_int|unwrap)\("],
        "commands beside `stdin()`, `live` or `once`": [r"\bstdin\(|\b(live|once):", rf"\bstdin\(|{_TWO_COMMANDS}"],
        "the cache or `--reuse`": [r"\bcache(_folders)?:|--reuse"],
    },
    "c1bc4a6": {
        "`emit`": [r"\bemit:"],
        "`s3://` paths together with `on` and a sink": ["s3://", r"\bon \w", _SINK],
        "`image`": [r"\bimage\s*:"],
        "an engine's `memory` or `disk`": [r"\b(memory|disk)\s*:"],
        "a named pool whose settings wait for a step": [r"\blet \w+ = pool\([^)]*\|"],
        "`parse_csv`": [r"\bparse_csv\b"],
        "an `each` with `after`": [r"\bafter: \w+ =>"],
        "a command with an input inside a `try`, beside `stdin()` or `live`": [r"\btry \{", r"\bstdin\(|\blive:"],
    },
    "25e31cf": {
        "exclusions beside both `keep` and `keep_optional`": ["!", r"\bkeep:", r"\bkeep_optional:"],
        "an `approval` that waits for a `repeatable` command": [r"\bapproval\(", r"\brepeatable:"],
        "an `each` with `after` whose items pass an outer source on": [r"\bafter: \w+ =>", r"\bread_(files|git)\("],
        "`steps` with an input": [r"\| steps\("],
        "a script's `wait` for several programs": [r"(\n *|[;&] )wait\b(?! \$!)"],
        "a script's reader that may stop early": [r" \| (while )?(head|cmp|read|grep -\w*[qm])\b(?!\()"],
        "a script's substitution whose failure was ignored": [r"<\(|[ =]>\(|=[^\n]*\$\([^()]*\)[\" ]*[^\" ;&|)}#\n']"],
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
    """An old `emit` no longer compiles, so the product needs no list for it."""
    if "`emit` needs `emit_when`" in refusal:
        return {"`emit`"}
    return {name for names in re.findall("what has changed since: (.*)", refusal) for name in names.split("; ")}
