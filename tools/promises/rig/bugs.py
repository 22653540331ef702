"""Which rows of tools/promises/README.md the known issues break. Many of them need a race that no case can aim."""

import tomllib

from .tier import ROOT

HEADERS = {path.stem: tomllib.loads(path.read_text().split("+++\n")[1]) for path in ROOT.glob("journal/bugs/*.md")}
OPEN = sorted(bug for bug, header in HEADERS.items() if header["status"] != "mended")
# Some do a harm that no row rules out.
ROWS_OF = {bug: " ".join(HEADERS[bug]["breaks"]) for bug in OPEN if "breaks" in HEADERS[bug]}
UNLISTED = [bug for bug in OPEN if bug not in ROWS_OF]


def breaking(row):
    return [bug for bug in OPEN if row in ROWS_OF.get(bug, "").split()]
