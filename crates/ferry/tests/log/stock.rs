//! An operator's own cluster: the distribution's unmodified `etcd`, with its default settings, under another authority.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};

use ferry_node::keys::{self, Keys, Role};
use ferry_node::log::rpc::{Alarm, Op, Txn};
use ferry_node::log::upkeep::{self, Compaction, Outcome};
use ferry_node::log::{Access, Store, schema};
use ferry_wire::log::{Reply, Request, Snapshot};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tempfile::TempDir;

use crate::members::{FERRY, eventually, settle};
use crate::writer::{append, batch, head};

const NAME: &str = "etcd.example.com";

struct Cluster {
    host: Ipv4Addr,
    children: Vec<Child>,
    dir: TempDir,
}

/// Writes `AUTHORITY.pem`, and a certificate and a key for each holder.
fn certify(dir: &Path, authority: &str, holders: &[&str]) {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, authority);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    fs::write(dir.join(format!("{authority}.pem")), issuer.pem()).unwrap();
    for holder in holders {
        let key = KeyPair::generate().unwrap();
        let certificate = CertificateParams::new([NAME.into()]).unwrap().signed_by(&key, &issuer).unwrap();
        fs::write(dir.join(format!("{holder}.pem")), certificate.pem()).unwrap();
        fs::write(dir.join(format!("{holder}.key")), key.serialize_pem()).unwrap();
    }
}

impl Cluster {
    /// It takes TLS on port 12379, and plain HTTP on 12378.
    async fn start() -> Self {
        Self::start_with("").await
    }

    async fn start_with(flags: &str) -> Self {
        let [a, b, c] = keys::random().map(|byte| 1 + byte % 254);
        let (host, dir) = (Ipv4Addr::new(127, a, b, c), tempfile::tempdir().unwrap());
        certify(dir.path(), "theirs", &["server", "client"]);
        certify(dir.path(), "another", &["stranger"]);
        for tier in ["east", "west"] {
            Keys::generate(&dir.path().join(tier), &[]).unwrap();
        }
        let mut cluster = Self { host, children: Vec::new(), dir };
        let urls = format!("https://{host}:12379,http://{host}:12378");
        cluster.spawn(
            "etcd",
            &format!(
                "--listen-client-urls {urls} --advertise-client-urls {urls} --listen-peer-urls http://{host}:12380 \
                 --trusted-ca-file theirs.pem --cert-file server.pem --key-file server.key --client-cert-auth {flags}"
            ),
        );
        eventually("etcd", async || TcpStream::connect((host, 12379)).ok()).await;
        cluster
    }

    fn command(&self, program: &str, line: &str) -> Command {
        let mut command = Command::new(program);
        command.args(line.split_whitespace()).current_dir(&self.dir);
        command.envs([("FERRY_LOG_CA", "theirs.pem"), ("FERRY_LOG_SERVER_NAME", NAME)]);
        command.envs([("FERRY_LOG_CERT", "client.pem"), ("FERRY_LOG_KEY", "client.key")]);
        command.env("XDG_STATE_HOME", self.file("state"));
        ferry_node::sys::die_with_parent(&mut command);
        command
    }

    /// Gives the file that has its output.
    fn spawn(&mut self, program: &str, line: &str) -> PathBuf {
        let output = self.file(&format!("{}.out", self.children.len()));
        let child = self.command(program, line).stderr(File::create(&output).unwrap()).spawn();
        self.children.push(child.expect("`make packages` installs what the tests run"));
        output
    }

    fn ferry(&self, line: &str) -> String {
        let output = self.command(FERRY, line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    fn file(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn access(&self, prefix: &str) -> Access {
        Access {
            authority: Some(self.file("theirs.pem")),
            certificate: Some(self.file("client.pem")),
            key: Some(self.file("client.key")),
            server_name: Some(NAME.into()),
            prefix: Some(prefix.into()),
            ..Access::to(&[(self.host, 12379).into()])
        }
    }

    fn store(&self, tier: &str, access: Access) -> Store {
        Store::open(access, Keys::load(&self.file(tier), Role::Coordinator).unwrap()).unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in &mut self.children {
            _ = child.kill().and_then(|()| child.wait());
        }
    }
}

async fn is_told(mut store: Store, request: Request, advice: &str) {
    eventually(advice, async || {
        assert_eq!(store.call(request.clone()).await, Reply::Unknown);
        let said = store.trouble().no_leader();
        println!("{said}");
        said.contains(advice).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_tier_is_founded_compacted_saved_and_restored_under_another_prefix() {
    let mut cluster = Cluster::start().await;
    let host = cluster.host;
    let log = |prefix| format!("--log https://{host}:12379 --log-prefix {prefix} --keys east");
    let coordinator =
        |port, prefix| format!("coordinator --id 0 --coordinators {host}:{port} {}", log(prefix));
    let said = cluster.spawn(FERRY, &format!("{} --log-retention 1s", coordinator(7000, "/a/")));
    cluster.ferry(&format!("init --new --api {host}:7001 --keys east"));
    let config = cluster.ferry(&format!("config --api {host}:7001 --keys east"));

    let member = cluster.store("east", cluster.access("/a/")).best_member().await;
    let founded = schema::read_head_at(member.clone().status().await.unwrap().header.revision);
    let gone = eventually("compaction", async || member.clone().txn(founded.clone()).await.err()).await;
    assert!(format!("{gone:#}").contains("compacted"), "{gone:#}");
    assert!(fs::read_to_string(said).unwrap().contains("--max-request-bytes"));

    cluster.ferry(&format!("backup saved {}", log("/a/")));
    cluster.ferry(&format!("restore saved {}", log("/b/")));
    cluster.spawn(FERRY, &coordinator(7010, "/b/"));
    assert_eq!(cluster.ferry(&format!("config --api {host}:7011 --keys east")), config);
}

#[tokio::test]
async fn two_tiers_share_a_cluster_but_not_a_prefix_and_neither_compacts_the_other() {
    let cluster = Cluster::start().await;
    let [mut east, mut west] = ["east", "west"].map(|tier| cluster.store(tier, cluster.access(tier)));
    assert_eq!(settle(&mut west, append(1, None)).await, Reply::Written);
    assert_eq!(settle(&mut east, append(1, None)).await, Reply::Written);
    let snapshot = Snapshot { index: 2, bytes: vec![1] };
    assert_eq!(settle(&mut east, append(2, Some(snapshot))).await, Reply::Written);
    let whole = Reply::Read { head: head(1), snapshot: None, batches: vec![batch(1)] };
    assert_eq!(settle(&mut west, Request::Read { after: 0 }).await, whole);

    is_told(cluster.store("east", cluster.access("west")), append(2, None), "its own --log-prefix").await;
    assert_eq!(settle(&mut west, Request::Read { after: 0 }).await, whole);

    let member = east.best_member().await;
    let revision = member.clone().status().await.unwrap().header.revision;
    let compact = async |when| upkeep::compact(&member, revision, when).await.unwrap();
    assert_eq!(compact(Compaction::Auto).await, Outcome::LeftToItsOwner);
    assert_eq!(compact(Compaction::Always).await, Outcome::Compacted);
    assert_eq!(compact(Compaction::Always).await, Outcome::AlreadyGone);
}

#[tokio::test]
async fn each_mistake_is_named_with_its_fix() {
    let cluster = Cluster::start().await;
    let (good, file) = (|| cluster.access("/a/"), |name| Some(cluster.file(name)));
    settle(&mut cluster.store("east", good()), append(1, None)).await;
    let told = |access, advice| is_told(cluster.store("east", access), Request::Read { after: 0 }, advice);
    let plain = Access::to(&[(cluster.host, 12378).into()]).members;
    let large = append(2, Some(Snapshot { index: 2, bytes: vec![0; 3 << 20] }));
    tokio::join!(
        told(Access { authority: file("another.pem"), ..good() }, "--log-ca"),
        told(Access { server_name: None, ..good() }, "--log-server-name"),
        told(Access { certificate: None, key: None, ..good() }, "--log-cert"),
        told(Access { certificate: file("stranger.pem"), key: file("stranger.key"), ..good() }, "--log-cert"),
        told(Access { members: plain, ..good() }, "may not speak TLS"),
    );
    let mut store = cluster.store("east", good());
    assert_eq!(settle(&mut store, large).await, Reply::TooLarge);
    assert!(store.trouble().no_leader().contains("--max-request-bytes"));

    for (flag, cause) in [
        ("--log-key stranger.key", "cannot be used with"),
        ("--log-ca client.key", "PEM"),
        ("--log-cert east/coordinator.pem --log-key east/coordinator.key", "`ferry keys` made"),
        ("--log-cert west/log.pem --log-key west/log.key", "`ferry keys` made"),
    ] {
        let line = format!("backup saved --log {}:12379 --keys east {flag}", cluster.host);
        let output = cluster.command(FERRY, &line).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && said.contains(cause), "{said}");
    }
}

#[tokio::test]
async fn a_renewed_client_certificate_is_used_without_a_restart() {
    let cluster = Cluster::start().await;
    let (certificate, key) = (cluster.file("stranger.pem"), cluster.file("stranger.key"));
    let access =
        Access { certificate: Some(certificate.clone()), key: Some(key.clone()), ..cluster.access("/a/") };
    let mut store = cluster.store("east", access);
    assert_eq!(store.call(append(1, None)).await, Reply::Unknown);
    for (from, to) in [("client.pem", certificate), ("client.key", key)] {
        let as_windows_saves_it = fs::read_to_string(cluster.file(from)).unwrap().replace('\n', "\r\n");
        fs::write(to, format!("\u{feff}{as_windows_saves_it}")).unwrap();
    }
    assert_eq!(settle(&mut store, append(1, None)).await, Reply::Written);
}

#[tokio::test]
async fn a_backup_writes_nothing_and_so_can_be_taken_of_a_full_database() {
    let cluster = Cluster::start().await;
    let log = format!("--log {}:12379 --keys east", cluster.host);
    cluster.ferry(&format!("restore {}/7-busy.backup {log} --log-prefix /a/", crate::backups::GOLDEN));
    let member = cluster.store("east", cluster.access("/a/")).best_member().await;
    let before = member.clone().status().await.unwrap().header;
    assert!(!cluster.command(FERRY, &format!("backup saved {log}")).output().unwrap().status.success());
    assert_eq!(member.clone().status().await.unwrap().header.revision, before.revision);

    member.alarm(Alarm { action: 1, member: before.member_id, kind: Alarm::NOSPACE }).await.unwrap();
    cluster.ferry(&format!("backup saved {log} --log-prefix /a/"));
}

#[tokio::test]
async fn a_tier_claims_its_prefix_again_after_the_cluster_has_been_emptied() {
    let cluster = Cluster::start().await;
    let mut east = cluster.store("east", cluster.access("/a/"));
    settle(&mut east, append(1, None)).await;
    let empty = Txn { success: vec![Op::delete_range(b"a", b"z")], ..Txn::default() };
    east.best_member().await.txn(empty).await.unwrap();
    for after in [1, 0] {
        settle(&mut east, Request::Read { after }).await;
    }
    is_told(cluster.store("west", cluster.access("/a/")), append(1, None), "its own --log-prefix").await;
}

/// Passes one connection on to the cluster's plain port, but denies `Status`, as etcd 3.6.4 does to any user but root.
async fn deny_status(
    near: tokio_rustls::Accept<tokio::net::TcpStream>,
    host: Ipv4Addr,
) -> anyhow::Result<()> {
    let mut near = h2::server::handshake(near.await?).await?;
    let (far, connection) =
        h2::client::handshake(tokio::net::TcpStream::connect((host, 12378)).await?).await?;
    tokio::spawn(connection);
    while let Some((request, mut respond)) = near.accept().await.transpose()? {
        let (far, (head, mut body)) = (far.clone(), request.into_parts());
        tokio::spawn(async move {
            let mut bytes = Vec::new();
            while let Some(data) = body.data().await {
                bytes.extend(data?);
            }
            if head.uri.path().ends_with("/Status") {
                let denied = http::Response::builder().header("content-type", "application/grpc");
                respond.send_response(denied.header("grpc-status", 7).body(())?, true)?;
                return anyhow::Ok(());
            }
            let (answer, mut there) =
                far.ready().await?.send_request(http::Request::from_parts(head, ()), false)?;
            there.send_data(bytes.into(), true)?;
            let (head, mut body) = answer.await?.into_parts();
            let mut back = respond.send_response(http::Response::from_parts(head, ()), false)?;
            while let Some(data) = body.data().await {
                back.send_data(data?, false)?;
            }
            Ok(back.send_trailers(body.trailers().await?.unwrap_or_default())?)
        });
    }
    Ok(())
}

#[tokio::test]
async fn a_cluster_that_tells_only_root_who_leads_serves_all_the_same() {
    let cluster = Cluster::start().await;
    let certificate = CertificateDer::from_pem_file(cluster.file("server.pem")).unwrap();
    let key = PrivateKeyDer::from_pem_file(cluster.file("server.key")).unwrap();
    let mut tls =
        rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![certificate], key)
            .unwrap();
    tls.alpn_protocols = vec![b"h2".into()];
    let (acceptor, host) = (tokio_rustls::TlsAcceptor::from(std::sync::Arc::new(tls)), cluster.host);
    let listener = tokio::net::TcpListener::bind((host, 0)).await.unwrap();
    let members = Access::to(&[listener.local_addr().unwrap()]).members;
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(deny_status(acceptor.accept(near), host));
        }
    });
    let mut store = cluster.store("east", Access { members, ..cluster.access("/a/") });
    assert_eq!(settle(&mut store, append(1, None)).await, Reply::Written);
}

/// Three members and a coordinator, which is told of only the first member.
struct Trio {
    cluster: Cluster,
    coordinator: Option<Child>,
}

impl Trio {
    /// Founds a tier, and leaves the members stopped, with a copy of the first one's disk in `old`.
    async fn found() -> Self {
        let mut trio = Self { cluster: Cluster::start().await, coordinator: None };
        trio.restart_coordinator();
        trio.run(&[(0, "a"), (1, "b"), (2, "c")]).await;
        trio.ask("init --new").await;
        trio.stop();
        assert!(trio.cluster.command("cp", "-a a old").status().unwrap().success());
        fs::write(trio.cluster.file("next.toml"), "mtu = 1444").unwrap();
        trio
    }

    fn stop(&mut self) {
        self.cluster.children.drain(..).for_each(end);
    }

    /// Runs these members, on these disks, in place of any that run. Returns once the coordinator leads.
    async fn run(&mut self, members: &[(u8, &str)]) {
        self.stop();
        let host = self.cluster.host;
        let peers = [0, 1, 2].map(|n| format!("m{n}=http://{host}:1250{n}")).join(",");
        for (n, disk) in members {
            let (clients, peer) = (format!("https://{host}:1240{n}"), format!("http://{host}:1250{n}"));
            let line = format!(
                "--name m{n} --data-dir {disk} --listen-client-urls {clients} --advertise-client-urls {clients} \
                 --listen-peer-urls {peer} --initial-advertise-peer-urls {peer} --initial-cluster {peers} \
                 --cert-file server.pem --key-file server.key"
            );
            self.cluster.spawn("etcd", &line);
        }
        eventually("a leader", async || (self.try_once("config").status.code() != Some(3)).then_some(()))
            .await;
    }

    /// It remembers nothing.
    fn restart_coordinator(&mut self) {
        self.coordinator.take().into_iter().for_each(end);
        _ = fs::remove_dir_all(self.cluster.file("state"));
        self.start_coordinator();
    }

    fn start_coordinator(&mut self) {
        let host = self.cluster.host;
        let line = format!("coordinator --id 0 --coordinators {host}:7000 --log {host}:12400 --keys east");
        self.cluster.spawn(FERRY, &line);
        self.coordinator = self.cluster.children.pop();
    }

    fn try_once(&self, command: &str) -> Output {
        let line = format!("{command} --api {}:7001 --keys east", self.cluster.host);
        self.cluster.command(FERRY, &line).output().unwrap()
    }

    async fn ask(&self, command: &str) -> String {
        let output = async || Some(self.try_once(command)).filter(|it| it.status.success());
        String::from_utf8(eventually(command, output).await.stdout).unwrap()
    }

    /// Makes a change that the second member misses.
    async fn change_with_a_member_down(&mut self) {
        self.run(&[(0, "a"), (2, "c")]).await;
        let output = self.try_once(CHANGE);
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(3), "a change that one old disk can undo is confirmed: {said}");
        assert!(said.contains("unconfirmed") && said.contains("did not answer: m1"), "{said}");
        assert!(self.ask("config").await.contains("mtu = 1444"));
    }
}

impl Drop for Trio {
    fn drop(&mut self) {
        self.cluster.children.extend(self.coordinator.take());
    }
}

const CHANGE: &str = "config --set next.toml --force";

fn end(mut child: Child) {
    _ = child.kill().and_then(|()| child.wait());
}

/// The second member misses the change, and the first then loses it with its disk.
#[tokio::test]
async fn a_coordinator_puts_back_a_change_that_etcd_has_lost() {
    let mut trio = Trio::found().await;
    trio.change_with_a_member_down().await;
    trio.run(&[(0, "old"), (1, "b")]).await;
    assert!(trio.ask("config").await.contains("mtu = 1444"));
}

#[tokio::test]
async fn so_does_one_that_has_restarted_since() {
    let mut trio = Trio::found().await;
    trio.change_with_a_member_down().await;
    trio.stop();
    trio.coordinator.take().into_iter().for_each(end);
    trio.start_coordinator();
    trio.run(&[(0, "old"), (1, "b")]).await;
    assert!(trio.ask("config").await.contains("mtu = 1444"));
}

/// No coordinator remembers the change, so only the second member can keep it.
#[tokio::test]
async fn a_change_is_confirmed_only_once_no_single_old_disk_can_undo_it() {
    let mut trio = Trio::found().await;
    trio.change_with_a_member_down().await;
    trio.run(&[(0, "a"), (1, "b"), (2, "c")]).await;
    trio.ask(CHANGE).await;
    trio.stop();
    trio.restart_coordinator();
    trio.run(&[(0, "old"), (1, "b")]).await;
    assert!(trio.ask("config").await.contains("mtu = 1444"), "the confirmed change is gone");
}

#[tokio::test]
async fn a_restore_that_one_old_disk_could_undo_is_unconfirmed() {
    let mut trio = Trio::found().await;
    trio.run(&[(0, "a"), (2, "c")]).await;
    let on_the_log = |command: &str| {
        let line = format!("{command} --log {}:12400 --keys east", trio.cluster.host);
        trio.cluster.command(FERRY, &line).output().unwrap()
    };
    assert!(on_the_log("backup saved").status.success());
    let output = on_the_log("restore saved --log-prefix /another/");
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(3) && said.contains("did not answer: m1"), "{said}");
}

/// Starts a coordinator on this port and prefix. Gives the flags of the commands that ask it.
fn coordinate(cluster: &mut Cluster, port: u16, prefix: &str) -> String {
    let host = cluster.host;
    let log = format!("--log {host}:12379 --log-prefix {prefix} --keys east");
    cluster.spawn(FERRY, &format!("coordinator --id 0 --coordinators {host}:{port} {log}"));
    format!("--api {host}:{} --keys east", port + 1)
}

/// Writes `next.toml`. A thousand tenants take half a megabyte of the log, or some 25 KB once they are compressed.
fn write_tenants(cluster: &Cluster, count: u32) {
    let route =
        |n| format!("{{ prefix = '10.{n}.0.0/24', via = ['127.0.0.7:4789'], mac = '02:00:00:00:00:07' }},");
    let routes: String = (0..10).map(route).collect();
    let tenant = |n| format!("[tenants.t{n}]\nvni = {}\nroutes = [{routes}]\n", 100 + n);
    fs::write(cluster.file("next.toml"), String::from_iter((0..count).map(tenant))).unwrap();
}

#[tokio::test]
async fn a_tier_that_outgrows_the_default_limit_on_a_request_is_changed_saved_and_restored() {
    let mut cluster = Cluster::start().await;
    let (api, log) =
        (coordinate(&mut cluster, 7000, "/a/"), format!("--log {}:12379 --keys east", cluster.host));
    cluster.ferry(&format!("init --new {api}"));
    write_tenants(&cluster, 6000);
    cluster.ferry(&format!("config --set next.toml --force {api}"));
    cluster.ferry(&format!("backup saved --log-prefix /a/ {log}"));
    cluster.ferry(&format!("restore saved --log-prefix /b/ {log}"));
    let restored = coordinate(&mut cluster, 7010, "/b/");
    assert!(cluster.ferry(&format!("config {restored}")) == cluster.ferry(&format!("config {api}")));
}

/// This etcd takes less than one part. Each change of 1,000 tenants fits, and four make a snapshot due that does not.
#[tokio::test]
async fn a_change_over_the_request_limit_is_refused_and_a_snapshot_over_it_stops_nothing() {
    let mut cluster = Cluster::start_with("--max-request-bytes 40000").await;
    let api = coordinate(&mut cluster, 7000, "/a/");
    let is_refused = |command: &str| {
        let output = cluster.command(FERRY, &format!("{command} {api}")).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("make it in smaller steps"), "{said}");
    };
    write_tenants(&cluster, 6000);
    is_refused("init next.toml --new");
    cluster.ferry(&format!("init --new {api}"));
    is_refused("config --set next.toml --force");
    for count in 1..=7 {
        write_tenants(&cluster, count * 1000);
        cluster.ferry(&format!("config --set next.toml --force {api}"));
    }
}
