"""Times start-up, `job-assets-fast` and small commands with one switch in X at a time."""
import collections, json, os, re, statistics as st, subprocess, sys, time, traceback
from dataclasses import replace
from functools import partial
from pathlib import Path
from groups import builtins as B, features as F, link_jobs as J
from harness import capped_job, run as R
from harness.processes import adopt_orphans
from harness.settings import parse_settings
from harness.trial import Trial, temporary_folder

def turns(trial, name, job, variants, rounds, seconds):
    got, end = collections.defaultdict(list), time.monotonic() + seconds
    for n in range(1 if trial.settings.quick else rounds):
        for x in variants[n % len(variants):] + variants[:n % len(variants)]:
            os.environ["X"] = x
            got[x].append(1e3 * job(replace(trial, binary=trial.settings.against) if x == "OLD" else trial))
        if time.monotonic() > end: break
    os.environ["X"] = ""
    show = lambda v: ",".join(f"{t:.0f}" for t in v) if len(v) < 7 else f"{st.median(v):.1f}/{max(v):.0f}"
    print(name, n + 1, *(f"{x}={show(got[x])}" for x in variants), flush=True)

def small(new):
    jobs = {"file-tree": lambda t: F.file_tree(t, 10), "masking": lambda t: F.masking(t, 100), "matrix": lambda t: F.matrix(t, 6),
            "try-input": lambda t: F.caught("caught_input", t, 2)}
    cases = {c.names.split()[0]: c for c in B.CASES}
    for n in "first text untar read_files gzip append tar".split():
        jobs[n] = partial(B.run_once, case=cases[n], size=B.SMALL_BYTES)
    for n, job in jobs.items():
        turns(new(), n, job, ["OLD", "-", "n", "t", "r"] + ["g", "m"] * (n in ("file-tree", "masking")), 25, 5)
    turns(new(), "masking-large", lambda t: F.masking(t, 200_000), ["OLD", "-"], 5, 4)
    turns(new(), "first-as-row", lambda t: B.measure(t, cases["first"])["ms, small"] / 1e3, ["-", "OLD"], 4, 5)
    for x in "OLD", "-", "m":
        t, os.environ["X"] = new(), x
        with R.start(replace(t, binary=t.settings.against) if x == "OLD" else t, "relay_from_stdin", piped=True) as run:
            run.wait_for("started", lambda: len(run.engines()) == 4); time.sleep(.5)
            for pid in run.engines()[0]["pid"], run.pid:
                text = Path(f"/proc/{pid}/status").read_text() + Path(f"/proc/{pid}/smaps_rollup").read_text()
                print("idle", x, *re.findall(r"(?:VmHWM|RssAnon|RssFile|\bPss):\s+(\d+)", text), end="; ")
            run.stdin.close(); run.finish()
    print()

def assets(new):
    finish, last = R.Run.finish, {}
    def keep(self):
        result = finish(self)
        last.update(events=[json.loads(l) for l in self.events_path.read_text().splitlines()], t0=time.time() - time.monotonic() + self.began)
        return result
    R.Run.finish = keep
    t = new(); job = J.on_fast_links(J.assets, t); log = t.fast / "xlog"; os.environ["XLOG"] = str(log)
    sizes = [p.stat().st_size for p in sorted(job.parameters["source"].iterdir())]
    print("floor", round(job.floor, 3), "large", sizes.index(max(sizes)), "pack ms", *(round(1e3 * f([s for _, s in job.other_paths])) for f in (st.median, max)))
    once = lambda t: capped_job.measure(t, job)["s"]
    turns(t, "assets", once, ["-", "n", "a", "k", "s", "l", "g", "w", "as", "aslgw"], 4, 55)
    for x in "v", "vks", "vaslgw":
        os.environ["X"] = x; log.write_text(""); seconds = once(t)
        ms, items, by_pid, pids = lambda at: round((at - last["t0"]) * 1e3), collections.defaultdict(list), {}, {}
        for e in last["events"]:
            m = re.match(r"each\[(\d+)", str(e.get("name", e.get("subgraph", ""))))
            if e["event"] == "engine_started" and m: by_pid[str(e["pid"])] = int(m[1])
            if m and e["event"] in ("engine_requested", "command_finished"): items[int(m[1])].append(ms(e["time"]))
        for line in log.read_text().splitlines():
            pid, what, at = line.split()
            if what != "kept": items[by_pid[pid]].append(ms(float(at)))
        print(x, round(seconds * 1e3), "MB@asked+engine,laid,start,exit,finished:")
        print(*(f"{sizes[k] / 1e6:.0f}@{min(v)}+" + ",".join(str(b - a) for a, b in zip(sorted(v), sorted(v)[1:])) for k, v in sorted(items.items())))
        print("out", *(f"{ms(e['time'])}:{e['event'][7]}{e['bytes'] // 10**6}" for e in last["events"] if e["event"].startswith("output_")), "end", ms(last["events"][-1]["time"]), flush=True)

def slots(new):
    t = new(); os.chdir(t.disk); os.environ["PATH"] = "/usr/bin:/bin"; count = t.scaled(3000, 100)
    for n, pool in {"slots": "size: 1, slots: 8), width: 8", "pool": "size: 8), width: 8", "wide": "size: 1, slots: 16), width: 16", "one": "size: 1), width: 1"}.items():
        Path(n + ".flow").write_text('treatment main() { range(%d) | each(n => exec(["echo", "{n}"]) on pool(%s) | write("out") }' % (count // (8 if n == "one" else 1), pool))
    line = lambda n: f"for k in 0 1 2 3 4 5 6 7; do seq $k 8 {count - 1} | xargs -n1 echo >> out & done; wait" if n == "xargs" else f"{t.binary} run {n}.flow --state state --scratch s -q"
    def once(n, _, prefix=()):
        os.system("rm -rf state s out"); began = time.monotonic(); subprocess.run([*prefix, "sh", "-c", line(n)], check=True); took = time.monotonic() - began
        assert sorted(map(int, open("out"))) == list(range(count // (8 if n == "one" else 1))); return took
    for n, xs in ("xargs", ["-"]), ("slots", ["-", "i", "w", "e", "iwe"]), ("pool", ["-", "i", "e"]), ("wide", ["-"]), ("one", ["-", "i"]):
        turns(t, n, partial(once, n), xs, 3, 20)
    for n in "xargs", "slots", "pool":
        took = once(n, t, "perf record -a -q -o p -e sched:sched_process_fork -e sched:sched_prepare_exec -e sched:sched_process_exit -e cpu-clock/period=1000000/ --".split())
        life, cpu = collections.defaultdict(dict), collections.Counter()
        for l in subprocess.getoutput("perf script -i p -F comm,pid,tid,time,event,trace").splitlines():
            if not (m := re.match(r"\s*(\S+)\s+(\d+)/(\d+)\s+([\d.]+):\s+(\S+)(.*)", l)): continue
            if "cpu-clock" in m[5]: cpu[f"{m[1]}.{m[2][-2:]}.{m[3][-2:]}" if m[1] != "echo" else "echo"] += 1
            else: life[re.search(r"child_pid=(\d+)", m[6])[1] if "fork" in m[5] else m[3]][m[5][-5:-1]] = float(m[4])
        whole = [v for v in life.values() if len(v) == 3 and v["exit"] - v["exec"] < .1]
        print(n, f"traced {took:.2f} n={len(whole)} span {max(v['exit'] for v in whole) - min(v['fork'] for v in whole):.3f} fork-exec {1e3 * st.mean(v['exec'] - v['fork'] for v in whole):.2f} exec-exit {1e3 * st.mean(v['exit'] - v['exec'] for v in whole):.2f}", *(f"{k}={v}" for k, v in cpu.most_common(8)), flush=True)

if __name__ == "__main__":
    import tempfile
    settings = parse_settings(); adopt_orphans()
    with temporary_folder(settings.fast_dir) as fast, temporary_folder(settings.disk_dir) as disk:
        globals()[settings.names[0]](lambda: Trial(settings, settings.binary, *(Path(tempfile.mkdtemp(dir=d)) for d in (fast, disk))))
