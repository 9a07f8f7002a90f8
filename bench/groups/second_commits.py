"""The programs in `examples/ci` check later commits of a project, in turn with the same script in a kept checkout."""

import json
import os
import re
import resource
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from groups import later_builds
from harness.failure import require
from harness.rows import Figure, Row, Samples
from harness.run import start
from harness.settings import REPOSITORY
from harness.trial import Trial, temporary_folder

PACKAGES = {"core": "lodash@4.17.21", "dom": "date-fns@3.6.0", "server": "express@4.21.2", "view": "vue@3.5.13"}
TOOLS = ["eslint@9.17.0", "typescript@5.6.3", "typescript-eslint@8.18.0", "vitest@2.1.8", "@types/node@20.17.10"]
LINTS = """import ts from "typescript-eslint";
export default [{ ...ts.configs.base, files: ["**/*.ts"], rules: { "no-debugger": 2, "no-dupe-keys": 2 } }];"""
OWN_CRATES = ["globset", "grep", "grep-cli", "grep-matcher", "grep-printer", "grep-regex", "grep-searcher", "ignore"]


def call(folder: Path, *words: str | Path) -> None:
    done = subprocess.run(words, cwd=folder, capture_output=True, text=True, check=False)
    require(done.returncode == 0, f"{words}: {done.stdout[-500:]}{done.stderr[-500:]}")


def ripgrep(folder: Path) -> Path:
    source = later_builds.fetch(folder)
    call(source, "cargo", "generate-lockfile")
    return source


def ripgrep_workspace(folder: Path) -> Path:
    """Its own libraries are in the checkout, as they are in its repository."""
    source = later_builds.fetch(folder)
    with (source / "Cargo.toml").open("a") as manifest:
        manifest.write("[patch.crates-io]\n")
        for name in OWN_CRATES:
            shutil.copytree(source.parent / name, source / "crates" / name)
            manifest.write(f'{name} = {{ path = "crates/{name}" }}\n')
    call(source, "cargo", "generate-lockfile")
    return source


def pnpm_workspace(folder: Path) -> Path:
    """Each package has RxJS's sources, and a dependency of its own."""
    source = folder / "source"
    source.mkdir(parents=True)
    call(folder, "npm", "install", "--prefix", "tools", "pnpm@9.15.0", "rxjs@7.8.1")
    options = {"target": "es2020", "moduleResolution": "node", "strict": True, "skipLibCheck": True}
    (source / "tsconfig.json").write_text(json.dumps({"compilerOptions": options, "include": ["packages/*/src"]}))
    (source / "eslint.config.mjs").write_text(LINTS)
    (source / "pnpm-workspace.yaml").write_text("packages: [packages/*]")
    manifests = {source: TOOLS} | {source / "packages" / name: [it] for name, it in PACKAGES.items()}
    for package, dependencies in manifests.items():
        if package != source:
            ignore = shutil.ignore_patterns("*.js", "*.json", "umd.ts")
            shutil.copytree(folder / "tools/node_modules/rxjs/src", package / "src", ignore=ignore)
        manifest = {"name": package.name, "dependencies": dict(it.rsplit("@", 1) for it in dependencies)}
        (package / "package.json").write_text(json.dumps(manifest))
    (folder / "bin").symlink_to("tools/node_modules/.bin")
    call(source, folder / "bin/pnpm", "install", "--lockfile-only", "--store-dir", folder / "store")
    return source


def click(folder: Path) -> Path:
    call(folder.parent, sys.executable, "-m", "venv", folder)
    call(folder, "bin/pip", "install", "tox==4.23.2")
    call(folder, "bin/pip", "download", "--no-deps", "--no-binary", "click", "click==8.1.7")
    call(folder, "tar", "xf", "click-8.1.7.tar.gz")
    return folder / "click-8.1.7"


@dataclass(frozen=True)
class Project:
    example: str
    fetch: Callable[[Path], Path]
    """It may put tools in the folder's `bin`."""
    user: str
    """The path of a file that is given a line, which uses a module of the benchmark's."""
    line: str
    module: str
    """That module's path. In these two, `{}` is its name."""
    content: str

    def commit(self, checkout: Path, original: str, name: str, number: int) -> None:
        for earlier in checkout.glob(self.module.format("added*")):
            earlier.rename(checkout / self.module.format(name))
        (checkout / self.module.format(name)).write_text(self.content.format(number))
        if (checkout / self.user).read_text() != (text := original + self.line.format(name)):
            (checkout / self.user).write_text(text)


def in_kept_checkout(trial: Trial, script: str, checkout: Path, variables: dict[str, str]) -> tuple[float, float]:
    def cpu_seconds() -> float:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    began, used = time.monotonic(), cpu_seconds()
    call(checkout, *trial.pinned("env", "-u", "CARGO_HOME", *map("=".join, variables.items()), "bash", "-ec", script))
    return time.monotonic() - began, cpu_seconds() - used


def measure(project: Project, trial: Trial) -> Samples:
    fetched = trial.disk / project.fetch.__name__
    source, program = trial.once(project.fetch, fetched), REPOSITORY / f"examples/ci/{project.example}.flow"
    script, original = re.split("'''", program.read_text())[1], (source / project.user).read_text()
    rustup = os.environ.get("RUSTUP_HOME", str(Path.home() / ".rustup"))
    path, samples = f"{fetched}/bin:{os.environ['PATH']}", dict[str, list[float]]()
    with temporary_folder(trial.disk) as folder:
        given, kept = (shutil.copytree(source, folder / name) for name in ("given", "kept"))
        variables = {"HOME": f"{folder}/home", "TMPDIR": f"{folder}/tmp", "RUSTUP_HOME": rustup, "PATH": path}
        for name in ("home", "tmp"):
            (folder / name).mkdir()
        flags = ["--cache", str(folder / "cache"), "--scratch", str(folder / "scratch")]
        parameters = {"source": given} | ({"rustup": rustup} if project.example == "cargo" else {})
        check = partial(start, trial, program, *flags, out=False, prefix=["env", f"PATH={path}"], parameters=parameters)
        for number, kind in enumerate(["first", *["edit", "rename"] * trial.scaled(3, 1)]):
            for checkout in (given, kept):
                project.commit(checkout, original, f"added{number // 2}", number)
            with check() as run:
                run.finish()
            seconds, cpu_seconds = in_kept_checkout(trial, script, kept, variables)
            ratios = [run.seconds / seconds, run.cpu_seconds / cpu_seconds]
            for unit, value in zip(UNITS, [run.seconds, seconds, *ratios], strict=True):
                samples.setdefault(f"{kind}: {unit}", []).append(value)
        next(given.glob(project.module.format("added*"))).unlink()
        with check() as run:
            run.ended.wait()
            require(run.process.returncode == 1, "a commit passed without a module that it needs")
        call(folder, trial.binary, "cache", "drop", "--all", *flags)
    return {figure.name: samples[figure.name] for figure in FIGURES}


UNITS = ["s", "s, a kept checkout", "÷ a kept checkout", "CPU ÷ a kept checkout"]
FIGURES = [Figure("first: s")] + [
    Figure(f"{kind}: {unit}", target=1.2 if "÷" in unit else None) for kind in ("edit", "rename") for unit in UNITS
]
RUST = (later_builds.MAIN, "mod {};\n", "crates/core/{}.rs", "#[test]\nfn added() {{ assert!({} >= 0); }}\n")
TYPESCRIPT = (
    "packages/view/src/index.ts",
    'export * from "./{}";\n',
    "packages/view/src/{}.ts",
    "export const added = {};\n",
)
PYTHON = ("src/click/__init__.py", "from . import {}\n", "src/click/{}.py", "ADDED = {}\n")
PROJECTS = {
    "cargo": ("ripgrep's tests", Project("cargo", ripgrep, *RUST)),
    "cargo-workspace": ("The same with eight libraries of its own", Project("cargo", ripgrep_workspace, *RUST)),
    "pnpm": ("Lints and types of four packages", Project("pnpm", pnpm_workspace, *TYPESCRIPT)),
    "tox": ("Click's tests", Project("tox", click, *PYTHON)),
}
ROWS = [Row(f"second-{name}", about, partial(measure, it), FIGURES) for name, (about, it) in PROJECTS.items()]
