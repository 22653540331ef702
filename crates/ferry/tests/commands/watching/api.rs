//! The API under a fuzzer that works from its OpenAPI document.

use std::process::Command;

use ferry_node::keys::{Keys, Token};
use ferry_node::local::Folder;
use ferry_wire::ConfigFile;
use ferry_wire::api::History;

use super::{Scene, curl, output};

/// `make test` installs it.
const SCHEMATHESIS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/schemathesis/bin/schemathesis");

fn fuzz(folder: &Folder, token: Option<Token>, checks: &str) {
    let mut command = Command::new(SCHEMATHESIS);
    command.args(["run", &format!("https://{}/openapi.json", folder.layout().unwrap().apis()[0])]);
    command.args(["--checks", checks, "--max-examples=10", "--seed=1", "--generation-database=none"]);
    command.args(["--phases=examples,coverage,fuzzing", "--suppress-health-check=all", "--tls-verify"]);
    command.arg(Keys::authority_path(&folder.keys())).env("NO_PROXY", "*").env("no_proxy", "*");
    command.args(
        token.map(|token| format!("--header=Authorization:Bearer {}", token.load(&folder.keys()).unwrap())),
    );
    let scratch = tempfile::tempdir().unwrap();
    output(command.current_dir(scratch.path()));
}

#[test]
fn a_fuzzer_finds_no_server_error_and_changes_nothing_without_the_operators_token() {
    let scene = Scene::new("");
    let client = scene.folder.client().unwrap();
    let state =
        || (scene.shell.json::<History>("history"), scene.shell.ok("config"), client.slots().unwrap());
    let checks =
        "not_a_server_error,status_code_conformance,content_type_conformance,response_schema_conformance";
    let before = state();
    std::thread::scope(|scope| {
        for token in [None, Some(Token::Viewer)] {
            let folder = &scene.folder;
            scope.spawn(move || fuzz(folder, token, checks));
        }
    });
    assert_eq!(state(), before);

    fuzz(&scene.folder, Some(Token::Operator), &format!("{checks},ignored_auth"));
    assert_ne!(state(), before, "the fuzzer never got as far as a change");
    scene.shell.ok("audit");
}

#[test]
fn without_tls_there_is_only_the_page_and_its_data_needs_a_token() {
    let scene = Scene::new("");
    let operator = format!("Authorization: Bearer {}", Token::Operator.load(&scene.folder.keys()).unwrap());
    let get = |path: &str, header: &str| {
        curl(&[&format!("http://{}{path}", scene.layout.apis()[0]), "--header", header]).0
    };
    assert_eq!(
        [get("/", "A: b"), get("/v1/overview", "A: b"), get("/v1/overview", &operator)],
        [200, 401, 200]
    );
    assert_eq!([get("/v1/config", &operator), get("/v1/status", &operator)], [403; 2]);
}

#[test]
fn a_key_is_good_for_one_request_whichever_coordinator_is_asked() {
    let scene = Scene::new("");
    let (client, keys) = (scene.folder.client().unwrap(), scene.folder.keys());
    let operator = format!("Authorization: Bearer {}", Token::Operator.load(&keys).unwrap());
    let send = |coordinator: usize, method: &str, path: &str, body: &str| {
        let url = format!("https://{}{path}", scene.layout.apis()[coordinator]);
        let mut arguments = vec!["--request", method, &url, "--json", body, "--header", &operator];
        let authority = Keys::authority_path(&keys);
        arguments.extend(["--header", "Idempotency-Key: once", "--cacert", authority.to_str().unwrap()]);
        curl(&arguments).0
    };
    let body = || serde_json::json!({"config": ConfigFile::from(&client.config().unwrap())}).to_string();
    let unchanged = body();
    assert_eq!(send(0, "PUT", "/v1/config", &unchanged), 200);
    scene.shell.ok("config add-public 192.0.2.7");
    let later = body();
    assert_eq!(send(1, "PUT", "/v1/config", &unchanged), 200);
    assert_eq!(body(), later);
    assert_eq!(send(2, "PUT", "/v1/config", &later), 409);
    assert_eq!(send(2, "POST", "/v1/operations", r#""rebalance""#), 409);
}
