"""Which rows of docs/promises.md the open bugs break. Many of those bugs need a race that no case can aim."""

import re

from .tier import ROOT

# For a bug that is partly mended, these are the rows that the rest of it breaks. Some do a harm that no row rules out.
ROWS_OF = {
    "backlog-burst": "D53",
    "backlog-delays-others": "D53",
    "blind-reset": "D9",
    "changed-core": "B9 D29",
    "core-wait": "B14",
    "crowded-handshake": "",
    "crowded-rescale": "D39 D41 D42",
    "dead-hop": "D19",
    "dead-switch": "B8",
    "deadline-40": "B14",
    "drifting-ages": "D13 D52",
    "endless-orphan": "B16 D49",
    "false-demand": "D35 D39",
    "forged-source": "",
    "forged-strays": "B16 D49",
    "format-upgrade": "D69",
    "full-rate": "B3 B14",
    "full-slot": "B16",
    "heavy-slot": "D65",
    "heir-backlog": "B14",
    "heir-reflects": "",
    "heir-straggler": "B8",
    "jammed-link": "D33 D39",
    "kept-udp": "B16 D5 D32 D49",
    "large-hand-over": "B14 D42 D65",
    "last-voters": "D54 D66",
    "late-abort": "B15",
    "late-answer": "B14 D30",
    "late-heirs": "B12 D43",
    "late-orphan": "D49",
    "leaderless-switch": "D32 D54",
    "long-backlog": "",
    "long-quarantine": "D49",
    "long-turn": "B14",
    "many-hops": "B14",
    "many-switches": "D41",
    "missed-deal": "D33",
    "move-burst": "B14 B15",
    "moved-backlog": "B14",
    "order-across-switches": "B9",
    "overloaded-hold": "D41",
    "port-scan": "B16 D28",
    "reordered-link": "D33",
    "rewound-log": "B4 B7",
    "shared-core": "D41",
    "shared-destination": "D41",
    "short-operation": "D57",
    "slow-link": "",
    "slow-search": "B14 D34",
    "slow-to-drop": "D36",
    "stale-heir": "B8",
    "stale-leave": "B14",
    "stale-plan": "D57 D61",
    "stall-sheds": "D39 D41",
    "syn-flood": "B16",
    "udp-after-death": "B16",
    "unanswered-release": "B9",
    "uneven-shedding": "",
    "unheard-challenge": "B16 D48",
    "unheard-leave": "B14",
    "woken-owner": "B4",
    "worn-out-server": "B16",
}
OPEN = sorted(
    path.stem.removeprefix("bug-")
    for path in ROOT.glob("journal/bug-*.md")
    if re.search(r"(?m)^\*\*(Open|Partly mended)\.\*\*", path.read_text())
)
UNLISTED = [bug for bug in OPEN if bug not in ROWS_OF]


def breaking(row):
    return [bug for bug in OPEN if row in ROWS_OF.get(bug, "").split()]
