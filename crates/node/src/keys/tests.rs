//! What a key directory holds at each step, and which files a running node takes up.

use std::os::unix::fs::PermissionsExt;

use ferry_wire::problems::Severity;
use tempfile::TempDir;

use super::*;

const YEAR: Duration = Duration::from_hours(24 * 365);

fn name(text: &str) -> NodeName {
    text.parse().unwrap()
}

fn authority(nodes: &[&str]) -> (TempDir, Authority) {
    let dir = tempfile::tempdir().unwrap();
    let mut authority = Authority::create(dir.path(), &[], YEAR).unwrap();
    authority.issue(&nodes.iter().map(|node| name(node)).collect::<Vec<_>>(), &[]).unwrap();
    (dir, authority)
}

fn files(dir: &Path) -> Vec<String> {
    let mut names: Vec<_> =
        fs::read_dir(dir).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// A running node with a directory of its own.
struct Node {
    dir: TempDir,
    holder: Holder,
    keys: Keys,
}

impl Node {
    fn start(authority: &Authority, node: &str) -> Self {
        let (dir, holder) = (tempfile::tempdir().unwrap(), Holder { name: name(node), host: None });
        let folder = authority.folder_of(holder.name);
        let node = Self { dir, holder, keys: Keys::load_for(&folder, holder).unwrap() };
        assert_eq!(node.give_all(&folder).refusal, None);
        node
    }

    fn give(&self, from: &Path, files: &[String]) -> KeyReport {
        files.iter().for_each(|file| _ = fs::copy(from.join(file), self.dir.path().join(file)).unwrap());
        (0..2).for_each(|_| self.keys.read_again(self.dir.path(), self.holder));
        self.keys.report(&self.keys.current())
    }

    fn give_all(&self, from: &Path) -> KeyReport {
        self.give(from, &files(from))
    }
}

#[test]
fn files_are_private_and_never_overwritten() {
    let dir = tempfile::tempdir().unwrap();
    Keys::generate(dir.path(), &["localhost".into(), "127.0.0.1".into()]).unwrap();
    for file in fs::read_dir(&dir).unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert_ne!(Token::Operator.load(dir.path()).unwrap(), Token::Viewer.load(dir.path()).unwrap());
    assert!(Keys::generate(dir.path(), &[]).is_err());
}

#[test]
fn a_role_loads_from_its_own_files_and_is_no_other_role() {
    let dir = tempfile::tempdir().unwrap();
    Keys::generate(dir.path(), &[]).unwrap();
    for role in Role::ALL {
        Keys::load(dir.path(), role).unwrap();
        let certificate = &parse_certificates(&read(&role.certificate_path(dir.path())).unwrap()).unwrap()[0];
        assert!(Role::ALL.into_iter().all(|other| other.holds(certificate) == (other == role)));
        fs::remove_file(role.key_path(dir.path())).unwrap();
    }
}

#[test]
fn a_host_cannot_smuggle_in_a_role() {
    let dir = tempfile::tempdir().unwrap();
    for host in ["Coordinator.Ferry.Invalid", "*.ferry.invalid", "host:2379"] {
        assert!(Keys::generate(dir.path(), &[host.into()]).is_err(), "{host}");
    }
}

#[test]
fn a_nodes_folder_has_only_its_own_files() {
    let (_dir, authority) = authority(&["switch-1", "coordinator-0", "log-2"]);
    let of = |node| files(&authority.folder_of(name(node))).join(" ");
    assert_eq!(of("switch-1"), "ca.pem fabric.secret switch.key switch.pem");
    assert_eq!(of("coordinator-0"), "ca.pem coordinator.key coordinator.pem operator.token viewer.token");
    assert_eq!(of("log-2"), "ca.pem log.key log.pem");
}

#[test]
fn a_step_is_taken_up_whole_or_not_at_all_in_whatever_order_its_files_come() {
    for (node, shift) in
        ["switch-0", "coordinator-0"].into_iter().flat_map(|node| (0..6).map(move |it| (node, it)))
    {
        let (_dir, mut authority) = authority(&[node]);
        let (running, folder) = (Node::start(&authority, node), authority.folder_of(name(node)));
        let first = running.keys.current();
        while authority.advance(YEAR, false).unwrap() != Step::Done {
            let (before, after) = (running.keys.current().stage(), authority.stage().unwrap());
            let (whole, mut order) = (KeySet::read_for(&folder, running.holder).unwrap(), files(&folder));
            let count = order.len();
            order.rotate_left(shift % count);
            for file in order {
                let (stage, set) = (running.give(&folder, &[file]).stage, running.keys.current());
                assert!(stage == before || set.is_same_as(&whole), "{node} has part of a step: {stage}");
            }
            let report = running.give(&folder, &[]);
            assert_eq!((report.stage, report.refusal), (after, None));
        }
        let last = running.keys.current();
        assert_eq!((last.tier(), last.trusts(1)), (first.tier(), false));
        assert!(last.tokens.iter().all(|token| !first.tokens.contains(token)));
        assert!(last.fabric.accepted.values().all(|secret| *secret != first.fabric.accepted[&1]));
    }
}

#[test]
fn a_running_node_refuses_files_that_would_cut_it_off() {
    let ((dir, mut ours), (_other, theirs)) =
        (authority(&["switch-0", "switch-1"]), authority(&["switch-0"]));
    let (running, stale) = (Node::start(&ours, "switch-0"), Node::start(&ours, "switch-0"));
    let copy = tempfile::tempdir().unwrap();
    fs::copy(dir.path().join("authority.json"), copy.path().join("authority.json")).unwrap();
    let mut fork = Authority::open(copy.path()).unwrap();
    [&mut ours, &mut fork].into_iter().for_each(|it| _ = it.advance(YEAR, false).unwrap());

    let folder = |authority: &Authority| authority.folder_of(name("switch-0"));
    let wrong = [
        (folder(&theirs), "another tier"),
        (folder(&fork), "another root"),
        (ours.folder_of(name("switch-1")), "certificate of switch-1"),
        (stale.dir.path().into(), "older"),
    ];
    for (files, cause) in wrong {
        assert_eq!(running.give_all(&folder(&ours)).refusal, None);
        let before = running.keys.current();
        let refusal = running.give_all(&files).refusal.unwrap_or_default();
        assert!(refusal.contains(cause) && Arc::ptr_eq(&before, &running.keys.current()), "{refusal}");
    }
}

#[test]
fn a_switch_and_an_instance_can_share_a_directory() {
    let (dir, authority) = authority(&["switch-1", "instance-1"]);
    let (running, instances) = (Node::start(&authority, "switch-1"), authority.folder_of(name("instance-1")));
    assert_eq!(running.give_all(&instances).refusal, None);
    let of_its_role = ["fabric.secret", "switch.key", "switch.pem"].map(String::from);
    assert_eq!(running.give(dir.path(), &of_its_role).refusal, None);
    assert_eq!(running.give_all(&instances).refusal, None);
}

#[test]
fn a_master_key_is_not_stored_where_a_build_of_format_7_would_take_it_for_a_shared_secret() {
    let (dir, _authority) = authority(&[]);
    let state: serde_json::Value =
        serde_json::from_str(&read(&dir.path().join("authority.json")).unwrap()).unwrap();
    assert!(state["generations"][0]["fabric"].is_object());
}

#[test]
fn keys_of_format_7_stay_as_they_are_until_a_rotation_of_a_tier_that_has_left_it() {
    let ((dir, first), old) = (authority(&[]), "0123456789abcdef".repeat(4));
    let (state, master) =
        (dir.path().join("authority.json"), secrets::fabric_secret(dir.path(), Role::Switch, 1).unwrap());
    fs::write(&state, read(&state).unwrap().replace(&master, &old)).unwrap();
    drop(first);
    let mut authority = Authority::open(dir.path()).unwrap();
    authority.issue(&[name("switch-1")], &[]).unwrap();
    let file = authority.folder_of(name("switch-1")).join("fabric.secret");
    assert_eq!(read(&file).unwrap().trim(), old);
    let running = Node::start(&authority, "switch-1");
    for has_left in [false, true] {
        authority.may_go_pairwise |= has_left;
        while authority.advance(YEAR, false).unwrap() != Step::Done {
            assert_eq!(running.give_all(file.parent().unwrap()).refusal, None);
        }
        assert_eq!(read(&file).unwrap().contains("pairwise"), has_left);
    }
}

#[test]
fn files_that_windows_has_saved_are_the_same_keys() {
    let (_dir, mut authority) = authority(&["switch-0", "coordinator-0"]);
    authority.advance(YEAR, false).unwrap();
    for node in ["switch-0", "coordinator-0"].map(|node| Node::start(&authority, node)) {
        let before = node.keys.current();
        for path in files(node.dir.path()).iter().map(|file| node.dir.path().join(file)) {
            fs::write(&path, format!("\u{feff}{}\r\n", read(&path).unwrap().replace('\n', "\r\n"))).unwrap();
        }
        assert_eq!(node.give(node.dir.path(), &[]), node.keys.report(&before));
        let after = KeySet::read_for(node.dir.path(), node.holder).unwrap();
        assert!(
            (after.stage(), &after.fabric, &after.tokens) == (before.stage(), &before.fabric, &before.tokens)
        );
    }
}

#[test]
fn a_node_that_is_revoked_during_a_rotation_may_have_its_keys_so_another_follows() {
    let (_dir, mut authority) = authority(&["instance-3"]);
    authority.advance(YEAR, false).unwrap();
    authority.revoke(&[name("instance-3")]);
    while authority.advance(YEAR, false).unwrap() != Step::Done {}
    assert_eq!(authority.stage().unwrap().to_string(), "uses generation 3, trusts 3");
    assert!(!authority.folder_of(name("instance-3")).exists());
}

#[test]
fn expiry_is_a_problem_from_sixty_days_before() {
    let (_dir, authority) = authority(&["switch-0"]);
    let node = Node::start(&authority, "switch-0");
    let report = Arc::new(node.keys.report(&node.keys.current()));
    let severity = |days_left: i64| {
        let now = report.expires_unix_s.saturating_add_signed(-days_left * 86_400);
        problems(&[(node.holder.name, report.clone())], now).pop().map(|problem| problem.severity)
    };
    let (warning, critical) = (Some(Severity::Warning), Some(Severity::Critical));
    assert_eq!([60, 59, 7, 6, -1].map(severity), [None, warning, warning, critical, critical]);
}

/// Takes a running node through the rest of a rotation, with a certificate that is valid at each step.
fn finish(authority: &mut Authority, node: &Node) -> KeyReport {
    loop {
        let step = authority.advance(YEAR, false).unwrap();
        let report = node.give_all(&authority.folder_of(node.holder.name));
        assert_eq!((&report.stage, &report.refusal), (&authority.stage().unwrap(), &None));
        assert!(
            !report.shared && report.expires_unix_s > rustls::pki_types::UnixTime::now().as_secs() + 86_400
        );
        if step == Step::Done {
            return report;
        }
    }
}

#[test]
fn a_directory_that_loses_its_authority_at_any_step_can_be_rotated() {
    for (node, steps) in
        ["instance-2", "coordinator-0"].into_iter().flat_map(|it| (0..4).map(move |steps| (it, steps)))
    {
        let (dir, mut authority) = authority(&[node]);
        let running = Node::start(&authority, node);
        for _ in 0..steps {
            authority.advance(YEAR, false).unwrap();
            running.give_all(&authority.folder_of(name(node)));
        }
        // A copy has no lock, whatever process another test is starting.
        let copy = tempfile::tempdir().unwrap();
        for folder in [Path::new(""), &Path::new("nodes").join(node)] {
            let (from, to) = (dir.path().join(folder), copy.path().join(folder));
            fs::create_dir_all(&to).unwrap();
            let kept = files(&from).into_iter().filter(|file| file != "authority.json" && file != "nodes");
            kept.for_each(|file| _ = fs::copy(from.join(&file), to.join(&file)).unwrap());
        }
        let report = finish(&mut Authority::open(copy.path()).unwrap(), &running);
        assert!(report.stage.uses > 1 && report.stage.trusts.len() == 1);
    }
}

#[test]
fn a_new_root_that_is_out_of_date_is_replaced_before_any_node_uses_it() {
    let (_dir, mut authority) = authority(&["switch-0"]);
    authority.advance(Duration::ZERO, false).unwrap();
    let (running, stale) = (Node::start(&authority, "switch-0"), Node::start(&authority, "switch-0"));
    assert_eq!(authority.advance(YEAR, false).unwrap(), Step::TrustAnother);
    assert_eq!(running.give_all(&authority.folder_of(name("switch-0"))).refusal, None);
    assert!(running.give_all(stale.dir.path()).refusal.unwrap().contains("another root"));
    assert_eq!(finish(&mut authority, &running).stage.uses, 2);
}

#[test]
fn a_node_whose_root_has_expired_closes_no_connection() {
    for (validity, closes) in [(YEAR, true), (Duration::ZERO, false)] {
        let dir = tempfile::tempdir().unwrap();
        Authority::create(dir.path(), &[], validity).unwrap();
        assert_eq!(Keys::load(dir.path(), Role::Switch).unwrap().current().retires(0), closes);
    }
}

#[test]
fn a_revocation_is_a_problem_until_the_old_keys_are_refused() {
    let (_dir, mut authority) = authority(&["switch-0", "instance-1"]);
    let node = Node::start(&authority, "switch-0");
    authority.revoke(&[name("instance-1")]);
    let is_shown = [(); 3].map(|()| {
        authority.advance(YEAR, false).unwrap();
        let report = node.give_all(&authority.folder_of(node.holder.name));
        problems(&[(node.holder.name, report.into())], 0).iter().any(|it| it.message.contains("revoked"))
    });
    assert_eq!(is_shown, [true, true, false]);
}

#[test]
fn an_authority_from_a_backup_does_not_overwrite_newer_files() {
    let (dir, mut authority) = authority(&[]);
    for _ in 0..3 {
        let copy = tempfile::tempdir().unwrap();
        let take = |file: &str| _ = fs::copy(dir.path().join(file), copy.path().join(file)).unwrap();
        take("authority.json");
        authority.advance(YEAR, false).unwrap();
        files(dir.path()).iter().filter(|&file| file != "authority.json").for_each(|file| take(file));
        assert!(Authority::open(copy.path()).is_err_and(|error| error.to_string().contains("is older")));
    }
}

#[test]
fn a_node_whose_key_is_lost_is_issued_another() {
    let (_dir, mut authority) = authority(&["switch-0"]);
    fs::remove_file(authority.folder_of(name("switch-0")).join("switch.key")).unwrap();
    authority.issue(&[name("switch-0")], &[]).unwrap();
    assert!(!Node::start(&authority, "switch-0").give(authority.dir(), &[]).shared);
}

#[test]
fn an_authority_from_before_a_change_of_hosts_does_not_undo_it() {
    let ((dir, mut authority), copy) = (authority(&[]), tempfile::tempdir().unwrap());
    let take = |file: &str| _ = fs::copy(dir.path().join(file), copy.path().join(file)).unwrap();
    take("authority.json");
    authority.issue(&[], &["10.0.0.9".into()]).unwrap();
    files(dir.path()).iter().filter(|&file| file != "authority.json").for_each(|file| take(file));
    Authority::open(copy.path()).and_then(|old| old.save()).ok();
    let names = Contents::of_pem(&read(&Role::Log.certificate_path(copy.path())).unwrap()).unwrap().names;
    assert!(names.contains("10.0.0.9"), "the new host was dropped");
}

#[test]
fn nor_does_it_leave_a_later_node_out_of_the_next_rotation() {
    let (dir, mut authority) = authority(&[]);
    let (state, node) = (dir.path().join("authority.json"), name("switch-0"));
    let old = fs::read(&state).unwrap();
    authority.issue(&[node], &[]).unwrap();
    let copy = tempfile::tempdir().unwrap();
    fs::write(&state, old).unwrap();
    files(dir.path()).iter().for_each(|it| fs::rename(dir.path().join(it), copy.path().join(it)).unwrap());
    let mut authority = Authority::open(copy.path()).unwrap();
    (0..3).for_each(|_| _ = authority.advance(YEAR, false).unwrap());
    let certificate = read(&node.role.certificate_path(&authority.folder_of(node))).unwrap();
    assert_eq!(Contents::of_pem(&certificate).unwrap().generation, 2);
}

#[test]
fn a_validity_that_overflows_is_an_error() {
    assert!(parse_validity("18446744073709551615s 1000ms").is_err());
}
