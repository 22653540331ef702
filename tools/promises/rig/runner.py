"""Runs cases side by side, each in namespaces of its own, and collects what they found."""

import dataclasses
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from .verdicts import ALONE

HELD, BROKEN, ERROR = "held", "BROKEN", "ERROR"
# A case that is expected to fail has done so, or has not.
KNOWN, PASSES = "known", "PASSES"


@dataclasses.dataclass
class Result:
    name: str
    verdicts: list
    error: str  # why it did not come to its end, if it did not
    seconds: float
    stolen: float  # the share of its cores' time that the machine's host took
    first_line: str

    @property
    def failures(self):
        return [verdict for verdict in self.verdicts if not verdict["holds"]]

    @property
    def outcome(self):
        return BROKEN if self.failures else ERROR if self.error else HELD

    def outcome_for(self, fails: str) -> str:
        """`fails` are the words of the failure that its case expects, if any. Any other failure still counts."""
        if not fails or not all(fails in failure["what"] for failure in self.failures):
            return self.outcome
        return ERROR if self.error else KNOWN if self.failures else PASSES

    @property
    def reason(self):
        return " ".join((self.failures[0]["what"] if self.failures else self.error).split())[:200]

    def save(self, folder):
        (folder / f"{self.name}.json").write_text(json.dumps(dataclasses.asdict(self)))

    @classmethod
    def load_all(cls, folder):
        return {path.stem: cls(**json.loads(path.read_text())) for path in sorted(folder.glob("*.json"))}


def stolen_seconds(cores):
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[8]) for row in rows if row[0] in {f"cpu{core}" for core in cores}) / os.sysconf("SC_CLK_TCK")


class Run:
    """One case that is running. It is the first process of its namespaces, so all that it starts ends with it."""

    def __init__(self, case, cores, folder, env, limit):
        self.case, self.cores, self.folder, self.scratch = case, cores, folder, Path(tempfile.mkdtemp(prefix="ferry-"))
        self.began, self.stolen, self.limit = time.time(), stolen_seconds(cores), limit
        self.log, self.verdicts = folder / f"{case.name}.log", self.scratch / "verdicts"
        self.verdicts.touch()
        words = [
            "taskset",
            "-c",
            ",".join(map(str, cores)),
            "unshare",
            "--net",
            "--pid",
            "--kill-child",
            "--mount-proc",
        ]
        words += ["--map-root-user"] if os.geteuid() else []
        words += [
            "bash",
            "-c",
            'ip link set lo up && "$@"; exit',
            "bash",
            sys.executable,
            sys.argv[0],
            "--inside",
            case.name,
        ]
        env = env | {"TMPDIR": str(self.scratch), "VERDICTS": str(self.verdicts)}
        with open(self.log, "w") as log:
            # In a session of its own it gets as large a share of a core as each of its nodes does.
            self.process = subprocess.Popen(
                words, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )

    def has_ended(self):
        return self.process.poll() is not None or time.time() > self.began + self.limit

    def finish(self):
        code, seconds = self.process.poll(), time.time() - self.began
        self.process.kill()
        self.process.wait()
        lines = self.log.read_text(errors="replace").strip().splitlines() or [""]
        verdicts = [json.loads(line) for line in self.verdicts.read_text().splitlines()]
        why = next((line for line in reversed(lines) if re.match(r"[\w.]+(Error|Iteration)\b", line)), lines[-1])
        error = "it did not end" if code is None else f"{why} (exit code {code})" if code else ""
        error = error or ("" if verdicts else "it gave no verdict")
        stolen = (stolen_seconds(self.cores) - self.stolen) / len(self.cores) / seconds
        result = Result(self.case.name, verdicts, error, seconds, stolen, lines[0].strip())
        result.save(self.folder)
        evidence = self.folder / self.case.name
        shutil.rmtree(evidence, ignore_errors=True)
        if result.outcome != HELD:
            for path in [*self.scratch.glob("*/.ferry/output"), *self.scratch.glob("record")]:
                shutil.copytree(path, evidence / path.relative_to(self.scratch).parts[0])
        shutil.rmtree(self.scratch, ignore_errors=True)
        return result


def find_cores(case, running, crowd):
    """The least used ones, or None if they have no room for it."""

    def load(core):
        return sum(crowd if run.case.load == ALONE else run.case.load for run in running if core in run.cores)

    cores = sorted(sorted(os.sched_getaffinity(0)), key=load)
    if case.load == ALONE:
        return None if load(cores[: case.cores][-1]) else cores[: case.cores]
    # The others keep together, so that whole cores stay free.
    cores = sorted(
        (core for core in cores if load(core) + case.load <= crowd), key=lambda core: (not load(core), load(core))
    )
    return cores[: case.cores] if len(cores) >= min(case.cores, len(os.sched_getaffinity(0))) else None


def run_all(cases, folder, env, jobs, crowd, limit_of):
    """Starts the longest first, and yields each one's result as it ends."""
    waiting, running = sorted(cases, key=lambda case: -case.seconds), []
    try:
        while waiting or running:
            for case in waiting:
                if len(running) < jobs and (cores := find_cores(case, running, crowd)):
                    waiting.remove(case)
                    running.append(Run(case, cores, folder, env, limit_of(case)))
                    break  # one at a time, since a tier's start is its busiest moment
            time.sleep(0.5)
            for run in [run for run in running if run.has_ended()]:
                running.remove(run)
                yield run.finish()
    finally:
        for run in running:
            run.finish()
