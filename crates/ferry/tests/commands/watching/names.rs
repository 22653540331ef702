//! The names that users' programs depend on: commands, options, configuration keys, JSON fields and metrics.
//!
//! Most of them derive from Rust names, so a rename can break them unnoticed. `released-names.txt` lists those of the
//! last release. A build may add names, and may drop one only with an upgrade step in the changelog.

use std::collections::BTreeSet;

use ferry_node::local::Process;
use serde_json::Value;

use super::{Scene, curl};
use crate::rig::Shell;

/// Each command with its options, as `--help` lists them.
fn commands(shell: &Shell, command: &str, names: &mut BTreeSet<String>) {
    let help = shell.ok(format!("{command} --help").trim());
    let listed = help.split("Commands:\n").nth(1).unwrap_or_default().split("\n\n").next().unwrap();
    for name in listed.lines().filter_map(|line| line.strip_prefix("  ")?.split(' ').next()) {
        if !["", "help"].contains(&name) {
            commands(shell, &format!("{command} {name}"), names);
        }
    }
    names.insert(format!("command ferry{command}"));
    for line in help.lines().map(str::trim).filter(|line| line.starts_with('-')) {
        let usage = line.split("  ").next().unwrap();
        let options = usage.split([' ', ',']).filter(|word| word.starts_with('-'));
        names.extend(options.map(|option| format!("command ferry{command} {option}")));
    }
}

fn keys(path: &str, value: &Value, names: &mut BTreeSet<String>) {
    match value {
        Value::Object(fields) => {
            fields.iter().for_each(|(key, it)| keys(&format!("{path}.{key}"), it, names))
        }
        Value::Array(items) if items.iter().any(Value::is_object) => {
            items.iter().for_each(|item| keys(path, item, names));
        }
        _ => _ = names.insert(path.to_owned()),
    }
}

/// The fields of a JSON schema, and the values of its enumerations.
fn fields(path: &str, schema: &Value, names: &mut BTreeSet<String>) {
    for (field, inner) in schema["properties"].as_object().into_iter().flatten() {
        names.insert(format!("{path}.{field}"));
        fields(&format!("{path}.{field}"), inner, names);
    }
    names.extend(schema["enum"].as_array().into_iter().flatten().map(|value| format!("{path} = {value}")));
    for choices in ["oneOf", "allOf"] {
        schema[choices].as_array().into_iter().flatten().for_each(|choice| fields(path, choice, names));
    }
}

fn api(document: &Value, names: &mut BTreeSet<String>) {
    for (path, methods) in document["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            names.insert(format!("api {method} {path}"));
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            names.extend(parameters.map(|parameter| format!("api {method} {path} {}", parameter["name"])));
        }
    }
    for (name, schema) in document["components"]["schemas"].as_object().unwrap() {
        fields(&format!("json {name}"), schema, names);
    }
}

#[test]
fn every_name_of_the_last_release_is_still_there() {
    let scene = Scene::new("");
    let mut names = BTreeSet::new();
    commands(&scene.shell, "", &mut names);

    scene.hosts.under_load(|| _ = scene.shell.ok("scale 3"));
    scene.shell.ok("autoscale --min 3 --max 3");
    keys("config ", &toml::from_str(&scene.shell.ok("config")).unwrap(), &mut names);
    let document = format!("https://{}/openapi.json", scene.layout.apis()[0]);
    api(&serde_json::from_str(&curl(&["--insecure", &document]).1).unwrap(), &mut names);

    for process in scene.layout.processes().filter(|process| !matches!(process, Process::Log(_))) {
        let (_, scrape) = curl(&[&format!("http://{}/metrics", scene.layout.metrics(process))]);
        names.extend(
            scrape.lines().filter_map(|line| Some(format!("metric {}", line.strip_prefix("# TYPE ")?))),
        );
    }

    // At a release, this file becomes `released-names.txt`.
    let listing: String = names.iter().map(|name| format!("{name}\n")).collect();
    std::fs::write(concat!(env!("CARGO_TARGET_TMPDIR"), "/names.txt"), listing).unwrap();
    let released = include_str!("released-names.txt").lines();
    let missing: Vec<_> = released.filter(|&name| !names.contains(name)).collect();
    assert!(missing.is_empty(), "users of the last release would miss these: {missing:#?}");
}
