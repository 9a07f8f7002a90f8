"""Four workers each read their parts of one large object."""

from contextlib import ExitStack
from dataclasses import replace

from harness import checks, inputs
from harness.capped_network import capped_network
from harness.cluster import cluster
from harness.object_store import BUCKET, object_store
from harness.rows import Figure, Row, Samples
from harness.run import start
from harness.settings import MIB
from harness.trial import Trial, temporary_folder

WORKERS, PARTS, MBIT = 4, 16, 400
FETCHED, ROOT_SHARE = "workers' links ÷ what is read", "root's link ÷ what is read"
PROGRAM = """treatment main(source: String, parts: Int, mib: Int, workers: Int, out: String) {
    let film = read_files(source)
    range(parts) | each(n => sh('''dd if=film bs=1M skip=$AT count=$MIB status=none | sha256sum | cut -c-64''',
        env: { AT: n * mib, MIB: mib }, mounted: film) on pool(size: workers), width: workers) | write(out)
}"""


def measure(trial: Trial) -> Samples:
    with ExitStack() as stack:
        folder, mib = stack.enter_context(temporary_folder(trial.fast)), trial.scaled(30, 2)
        program, objects, size = folder / "parts.flow", folder / "objects", PARTS * mib * MIB
        program.write_text(PROGRAM)
        objects.mkdir()
        film = inputs.random_file(objects / "film", size)
        network = stack.enter_context(capped_network([*[MBIT] * (1 + WORKERS), None], 0))
        store = stack.enter_context(object_store(trial, network.machines[-1]))
        store.upload(objects, "in")
        root, *hosts = (replace(it, enter=[*it.enter, *store.environment]) for it in network.machines[:-1])
        engines = stack.enter_context(cluster(trial, root, hosts, "--engines", "1"))
        parameters = {"source": f"s3://{BUCKET}/in/film", "parts": PARTS, "mib": mib, "workers": WORKERS}
        with start(trial, program, *engines.flags, prefix=root.enter, parameters=parameters) as run:
            run.finish()
            checks.check_bytes(run.out, checks.as_lines(checks.sha256([it]) for it in checks.pieces(film, mib * MIB)))
        by_root, *by_workers, _ = network.carried_bytes()
    return {"s": run.seconds, FETCHED: sum(by_workers) / size, ROOT_SHARE: by_root / size}


FIGURES = [Figure("s"), Figure(FETCHED, target=1.2), Figure(ROOT_SHARE, target=0.05)]
ROWS = [Row("mounted-parts", "Four workers read 16 parts of one mounted object (needs root)", measure, FIGURES)]
