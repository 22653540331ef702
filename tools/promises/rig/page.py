"""The rows of tools/promises/README.md: what the cases' results mean for each, and writing that down."""

import re

from . import bugs
from .runner import BROKEN, HELD
from .tier import ROOT
from .verdicts import ALONE, CASES

PAGE = ROOT / "tools/promises/README.md"
PAST_RUNS, PAST_AUDITS = ROOT / "journal/runs/promise-runs.md", ROOT / "journal/runs/audit-results.md"
ROW = re.compile(r"(?m)^(\| ([BDNP]\d+) \|.*\| )([^|]*) \|$")
CASES_CELL = re.compile(r"[^|]*\| $")
BY_BUGS = re.compile(r"^\*\*BROKEN\*\* by .*\. By its cases: ")
NOT_CHECKED = "not checked"


def rows():
    return [row for _, row, _ in ROW.findall(PAGE.read_text())]


def names(some):
    return ", ".join(f"`{name}`" for name in some)


def cases_of(row):
    return sorted(name for name, case in CASES.items() if row in case.rows)


def families(cases):
    """`linux` stands for all of `linux:*`. Each of the fleet's cases is a different event, and keeps its name."""
    return dict.fromkeys(name if name.startswith("fleet:") else name.split(":")[0] for name in cases)


def standing(row, results):
    """Broken by any verdict. Held only if every case that names it came to its end, and gave a verdict on it."""

    def is_about(verdict):
        return row in verdict["rows"] or not verdict["rows"]

    cases = cases_of(row)
    ran = {name: results[name] for name in cases if name in results}
    if broken := [name for name, result in ran.items() if any(map(is_about, result.failures))]:
        return BROKEN, names(broken)
    held = [name for name, result in ran.items() if not result.error and any(map(is_about, result.verdicts))]
    if held and held == cases:
        return HELD, names(families(held))
    lacking = f"no result of {names(name for name in cases if name not in held)}"
    return NOT_CHECKED, "no case" if not cases else f"{len(held)} held, {lacking}" if held else lacking


def summary(results):
    standings = [standing(row, results)[0] for row in rows()]
    return "{} held, {} broken, {} not checked".format(*map(standings.count, (HELD, BROKEN, NOT_CHECKED)))


def between(text, mark, lines, keep=False):
    """Replaces what is between two marks, or adds the lines that are not there yet."""
    before, old, after = re.split(rf"<!-- (?:end of )?{mark} -->\n", text)
    old = old.strip().splitlines() if keep else []
    body = "\n".join(old + [line for line in lines if line not in old])
    return f"{before}<!-- {mark} -->\n\n{body}\n\n<!-- end of {mark} -->\n{after}"


def line(*cells):
    return "| " + " | ".join(str(cell).replace("|", "/") for cell in cells) + " |"


def links(names):
    return ", ".join(f"[{bug}](../../journal/bugs/{bug}.md)" for bug in names)


def record_bugs():
    """Names in each row the open bugs that break it, whatever its cases found, and counts the rows."""

    def last_cell(found):
        open_bugs, by_cases = bugs.breaking(found[2]), BY_BUGS.sub("", found[3])
        return f"{found[1]}{f'**BROKEN** by {links(open_bugs)}. By its cases: ' if open_bugs else ''}{by_cases} |"

    text = ROW.sub(last_cell, PAGE.read_text())
    cells = [cell for _, _, cell in ROW.findall(text)]
    counts = [sum(cell.startswith(word) for cell in cells) for word in (HELD, "**BROKEN**", NOT_CHECKED)]
    lines = ["With the open bugs counted, **{} rows are held, {} are broken and {} are not checked.**".format(*counts)]
    if beside := [bug for bug in bugs.OPEN if bugs.ROWS_OF.get(bug) == ""]:
        lines.append(f"These open bugs do a harm that no row rules out: {links(beside)}.")
    if bugs.UNLISTED:
        lines.append(f"Nobody has yet said which rows these break: {links(bugs.UNLISTED)}.")
    PAGE.write_text(between(text, "standing", lines))


def record(results, commit):
    """Fills the last two columns and the list of failures, and adds this run and its audits to the journal."""

    def last_cells(found):
        verdict, why = standing(found[2], results)
        result = {HELD: HELD, BROKEN: f"**BROKEN** ({why})"}.get(verdict, f"{verdict} ({why})")
        return f"{CASES_CELL.sub('', found[1])} {names(families(cases_of(found[2]))) or 'none'} | {result} |"

    def stolen(result):
        return f"{result.stolen:.1%}" if CASES[result.name].load == ALONE else ""

    failed = [result for result in results.values() if result.outcome != HELD]
    lines = [
        f"At **{commit}**, {len(results)} of {len(CASES)} cases ran, and {len(failed)} did not hold. By the cases alone, the rows are {summary(results)}."
    ]
    lines += ["", line("case", "outcome", "what it saw first", "stolen"), line(*["---"] * 4)]
    lines += [line(f"`{result.name}`", result.outcome.lower(), result.reason, stolen(result)) for result in failed]
    PAGE.write_text(between(ROW.sub(last_cells, PAGE.read_text()), "results", lines))
    run = line(commit, len(results), ", ".join(f"`{result.name}`" for result in failed))
    PAST_RUNS.write_text(between(PAST_RUNS.read_text(), "runs", [run], keep=True))
    record_bugs()
    record_audits(results, commit)


def record_audits(results, commit):
    def verdict(result):
        found = "; ".join(failure["what"] for failure in result.failures)
        return f"**fail**: {found}" if found else f"**no verdict**: {result.reason}" if result.error else "pass"

    audits = [result for name, result in results.items() if name.startswith("audit:")]
    lines = [line(commit, result.first_line, f"{result.stolen:.1%}", verdict(result)) for result in audits]
    PAST_AUDITS.write_text(between(PAST_AUDITS.read_text(), "runs", lines, keep=True))


def record_catches(results, commit):
    """For a run on a program that has the bugs: which cases showed them."""
    outcomes = {BROKEN: "fails", HELD: "**passes**"}
    lines = [
        line(commit, f"`{name}`", ", ".join(CASES[name].bugs), outcomes.get(result.outcome, "**error**"), result.reason)
        for name, result in results.items()
    ]
    PAST_RUNS.write_text(between(PAST_RUNS.read_text(), "catches", lines, keep=True))
