"""How a case is declared, and how it says what it found."""

import dataclasses
import json
import os

# How much of each of its cores a case takes. One that judges milliseconds has them alone.
SLEEPS, WORKS, ALONE = 0.25, 0.5, 1
CASES = {}


@dataclasses.dataclass
class Case:
    name: str
    function: object
    arguments: dict
    rows: list
    bugs: list
    seconds: int
    load: float
    cores: int
    needs_old: bool
    fails: str


def case(name, rows, seconds, bugs="", load=WORKS, cores=2, needs_old=False, fails="", **arguments):
    """Declares a case of about this many seconds, which checks these rows of tools/promises/README.md.

    `bugs` are those that it has shown, by their names in the journal. While those are open, `fails` marks the case as
    expected to fail, and has words that each of its broken verdicts must contain. The function gets `arguments`."""

    def declare(function):
        assert name not in CASES, f"two cases are called {name}"
        assert bugs or not fails, f"{name} is expected to fail, and names no bug"
        CASES[name] = Case(name, function, arguments, rows.split(), bugs.split(), seconds, load, cores, needs_old, fails)
        return function

    return declare


def expect(holds, what, rows=""):
    """A verdict on these rows, or on all of the case's. `what` says what was seen, in either event."""
    note(what, "ok" if holds else "BROKEN")
    with open(os.environ["VERDICTS"], "a") as file:
        print(json.dumps({"holds": bool(holds), "what": what, "rows": rows.split()}), file=file)


def require(holds, what):
    """The case did what it set out to do. If not it proves nothing, and ends as an error."""
    if not holds:
        raise RuntimeError(f"the case proves nothing: {what}")


def note(what, mark=""):
    print(f"{mark:7}{what}", flush=True)
