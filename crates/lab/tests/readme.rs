//! The README's figures are the worst that docs/performance.md records, and come with their conditions.

use std::fs;

use ferry_lab::scenario::{Edge, Scenario};
use ferry_wire::ConfigFile;

/// The README's columns, and the rows of docs/performance.md that they come from.
const FIGURES: [(&str, &str); 3] = [
    ("longest pause of a flow", "longest pause"),
    ("delay at rest, p99", "quiet delay p99"),
    ("settled in", "slowest operation"),
];

fn read(path: &str) -> String {
    fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn section<'a>(document: &'a str, title: &str) -> &'a str {
    document.split("\n## ").find(|section| section.starts_with(title)).expect(title)
}

/// The section's first table: its heading, and its rows.
fn table(section: &str) -> (Vec<&str>, Vec<Vec<&str>>) {
    let is_row = |line: &&str| line.starts_with('|');
    let lines = section.lines().skip_while(|line| !is_row(line)).take_while(is_row);
    let mut rows = lines.map(|line| line.split('|').skip(1).map(str::trim).collect());
    (rows.next().unwrap(), rows.skip(1).collect())
}

fn greatest(cells: &[&str]) -> Option<f64> {
    cells.iter().flat_map(|cell| cell.split(' ')).filter_map(|word| word.parse().ok()).reduce(f64::max)
}

/// Over every build that was measured. A row with no scenario is of the one above.
fn worst_recorded(scenario: &str, figure: &str) -> Option<f64> {
    let performance = read("docs/performance.md");
    let (heading, rows) = table(section(&performance, "Against the targets"));
    let builds = 2..heading.iter().position(|&column| column == "target").unwrap();
    let from = rows.iter().skip_while(|row| row[0] != scenario);
    let mut own = from.take_while(|row| ["", scenario].contains(&row[0]));
    greatest(&own.find(|row| row[1].starts_with(figure))?[builds])
}

#[test]
fn each_figure_is_the_worst_on_record_and_no_pause_comes_without_the_delay() {
    let readme = read("README.md");
    let (heading, rows) = table(section(&readme, "Measured"));
    assert!(!rows.is_empty());
    for (column, figure) in FIGURES {
        let at = heading.iter().position(|&it| it == column).expect(column);
        for row in &rows {
            let recorded = worst_recorded(row[0], figure).expect(figure);
            assert_eq!(greatest(&row[at..=at]), Some(recorded), "{}: {column}", row[0]);
        }
    }
}

#[test]
fn where_a_scenario_is_kinder_than_a_real_tier_the_readme_says_so() {
    let readme = read("README.md");
    let measured = section(&readme, "Measured");
    let shipped = ConfigFile::default().resolve([1, 2]).unwrap().timeouts.port_hold_down;
    for row in table(measured).1 {
        let scenario =
            Scenario::parse(&read(&format!("scenarios/{}.toml", row[0].trim_matches('`')))).unwrap();
        assert!(scenario.traffic.edge != Edge::Bundled || measured.contains("edge bundles"));
        let rest = scenario.tier.timeouts().port_hold_down;
        assert!(rest == shipped || measured.contains(&format!("ports that rest for {} s", rest.as_secs())));
    }
}
