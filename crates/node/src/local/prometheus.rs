//! A configuration with which Prometheus scrapes a local tier.

use serde_json::{Value, json};

use super::{Layout, Process};

/// The rules, to be kept beside the configuration under [`RULES_FILE`].
pub const RULES: &str = include_str!("../../../../deploy/alerts.yml");
pub const RULES_FILE: &str = "alerts.yml";

/// JSON, which is also YAML.
pub fn config(layout: &Layout) -> Value {
    let job = |name| {
        let processes = layout.processes().filter(|&process| job_of(process) == name);
        let targets: Vec<_> = processes.map(|process| layout.metrics(process)).collect();
        json!({ "job_name": name, "static_configs": [{ "targets": targets }] })
    };
    let jobs = ["ferry-log", "ferry-coordinator", "ferry-switch", "ferry-instance"].map(job);
    json!({
        "global": { "scrape_interval": "2s", "evaluation_interval": "2s" },
        "rule_files": [RULES_FILE],
        "scrape_configs": jobs,
    })
}

fn job_of(process: Process) -> &'static str {
    match process {
        Process::Log(_) => "ferry-log",
        Process::Coordinator(_) => "ferry-coordinator",
        Process::Switch(_) => "ferry-switch",
        Process::Instance(_) => "ferry-instance",
    }
}
