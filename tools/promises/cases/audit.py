"""The audit of audit/README.md, on a fresh seed: random faults, up to three at once, during random operations."""

import os
import random
import re
import subprocess
import tempfile

from rig import *

# The rows that each kind of finding may break. The audit's own report says more.
ROWS_OF = {
    "two owners": "B4 B5",
    "history changed": "D58 D75",
    "stale answer": "D81",
    "misreported": "D84 D85 D86 D87",
    "begun unasked": "D60",
    "moved after the end": "D59",
    "goal missed": "D57",
    "remapped": "B2 B6 B13",
    "port conflict": "B7 D10",
    "mistranslated": "D1 D2 D4 D13",
    "retired and given out": "D17 D70",
    "lost": "B8 B12 B15 D14 D32 D33 D39 D45 D52 D65 D66",
    "refused late": "B14 D53",
    "duplicated": "B8",
    "reordered": "B9 B10",
    "corrupted": "D1",
    "wrongly reset": "B1 B10 D44 D45 D46",
    "wrongly refused": "B16 D48 D49",
    "not expired": "D5",
    "late heir": "D43",
    "unfinished": "B11 D47 D56 D58",
    "paused": "B14",
    "crashed": "D92",
    "grew": "D92",
    "uncredentialed": "D26",
}
ROWS = " ".join(dict.fromkeys(" ".join(ROWS_OF.values()).split()))


@case("audit:udp", ROWS, 330, load=ALONE, options="")
@case("audit:rings", ROWS, 330, load=ALONE, options="--shared-hosts 1 --at-rings")
@case("audit:mixed", ROWS, 330, load=ALONE, options="--shared-hosts 2 --narrow")
def audit(options):
    """The audit passes."""
    seed, duration = random.randrange(10**6), os.environ["AUDIT_DURATION"]
    words = f"local --dir {tempfile.gettempdir()}/record --ferry {os.environ['FERRY']} --seed {seed} --duration {duration} {options}"
    note(f"seed {seed}, for {duration}, with options `{options or '(none)'}`")
    done = subprocess.run([ROOT / "target/audit/audit", *words.split()], stdout=subprocess.PIPE, text=True)
    note(done.stdout)
    found = dict(re.findall(r"(?m)^BROKEN: (.*), (\d+) times", done.stdout))
    require(done.returncode == (1 if found else 0), f"it exited with {done.returncode}")
    for kind in ROWS_OF | found:
        expect(kind not in found, f"{kind}: {found.get(kind, 0)} times", ROWS_OF.get(kind, ""))
