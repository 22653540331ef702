//! The operator's key directory, from which every node's files come.
//!
//! `authority.json` is the only state. It is replaced in one step, and the other files are then written from it, so a
//! command that is interrupted can be run again.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rcgen::{Issuer, KeyPair};
use rustls::pki_types::{ServerName, UnixTime};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::certificate::{leaf_params, names, new_key, root_params};
use super::secrets::{
    FABRIC_SECRET, ROTATING_TOKENS, fabric_secret, numbered_line, read_key_file, rotating_tokens,
};
use super::{
    Contents, Generation, Keys, NodeName, Role, Stage, Token, hex, pairwise, parse_certificates, random,
    read, write_private,
};

const STATE: &str = "authority.json";
const NODES: &str = "nodes";
/// Nodes do not begin to use a root that has less than this left. It is half of the shortest `--valid-for`.
const LEAST_VALIDITY: Duration = Duration::from_hours(12);

/// A key directory that no other command changes meanwhile.
pub struct Authority {
    dir: PathBuf,
    state: State,
    /// It holds the lock.
    handle: File,
    /// Whether every node is known to read [pairwise keys](pairwise), which builds of format 7 do not.
    pub(super) may_go_pairwise: bool,
}

#[derive(Serialize, Deserialize)]
struct State {
    tier: String,
    hosts: Vec<String>,
    /// Those that have a folder and a certificate of their own.
    nodes: BTreeSet<NodeName>,
    /// Those that the present rotation shuts out. No step of it waits for them.
    revoked: BTreeSet<NodeName>,
    /// Those of them that are to be shut out even if they carry traffic.
    #[serde(default)]
    forced: BTreeSet<NodeName>,
    /// A rotation is under way until every node is known to have dropped this generation.
    retiring: Option<u32>,
    /// One or two, oldest first.
    generations: Vec<Secrets>,
    uses: u32,
}

#[derive(Serialize, Deserialize)]
struct Secrets {
    number: u32,
    root: String,
    /// None if the directory was made by a release that threw it away, or has lost `authority.json`.
    root_key: Option<String>,
    #[serde(serialize_with = "write_fabric", deserialize_with = "read_fabric")]
    fabric: String,
    tokens: [String; 2],
}

/// A build of format 7 cannot read a master key. It would take that for a shared secret, and give it to every node.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredFabric {
    Shared(String),
    Master { master: String },
}

fn write_fabric<S: Serializer>(secret: &str, serializer: S) -> Result<S::Ok, S::Error> {
    match pairwise::is_master(secret) {
        true => StoredFabric::Master { master: secret.into() }.serialize(serializer),
        false => secret.serialize(serializer),
    }
}

fn read_fabric<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let (StoredFabric::Shared(secret) | StoredFabric::Master { master: secret }) =
        StoredFabric::deserialize(deserializer)?;
    Ok(secret)
}

impl Secrets {
    fn new(tier: &str, number: u32, validity: Duration, is_pairwise: bool) -> Result<Self> {
        let ((root, root_key), secret) = (new_root(tier, number, 0, validity)?, || hex(&random::<32>()));
        let fabric = if is_pairwise { pairwise::new_master() } else { secret() };
        Ok(Self { number, root, root_key, fabric, tokens: [secret(), secret()] })
    }

    /// Its part of a node's file, or of a role's. Each word has a line. A build of format 7 reads only the last, and refuses
    /// that as too short, instead of sealing with a key that nobody accepts.
    fn fabric_lines(&self, node: Option<NodeName>) -> Result<String> {
        let share = node.map_or(Some(self.fabric.clone()), |node| pairwise::share_of(&self.fabric, node));
        let share =
            share.with_context(|| format!("this directory's {FABRIC_SECRET} is that of a single node"))?;
        Ok(share.split(' ').map(|word| numbered_line(self.number, word)).collect())
    }

    /// Whether it can sign certificates that would last.
    fn is_fit_for_use(&self) -> Result<bool> {
        let needed_until = UnixTime::now().as_secs() + LEAST_VALIDITY.as_secs();
        Ok(self.root_key.is_some() && Contents::of_pem(&self.root)?.expires_unix_s >= needed_until)
    }
}

/// A certificate and its key, in PEM.
fn new_root(
    tier: &str,
    generation: u32,
    replacements: u32,
    validity: Duration,
) -> Result<(String, Option<String>)> {
    let (key, expires_unix_s) = (new_key()?, UnixTime::now().as_secs().saturating_add(validity.as_secs()));
    let params = root_params(tier, generation, replacements, expires_unix_s)?;
    Ok((params.self_signed(&key)?.pem(), Some(key.serialize_pem())))
}

impl State {
    fn new(generations: Vec<Secrets>, hosts: Vec<String>) -> Result<Self> {
        let (tier, uses) = (Contents::of_pem(&generations[0].root)?.tier().into(), generations[0].number);
        let ([nodes, revoked, forced], retiring) =
            (Default::default(), (generations.len() > 1).then_some(uses));
        Ok(Self { tier, hosts, nodes, revoked, forced, retiring, uses, generations })
    }

    /// The state is written first, so the other files are ahead of it only if it comes from a backup.
    fn is_behind(&self, dir: &Path) -> Result<bool> {
        let progress = |roots: Vec<Contents>, uses| {
            let roots = roots.iter().map(|root| (root.generation, root.replacements));
            (roots.clone().min(), uses, roots.max())
        };
        let roots = parse_certificates(&read(&Keys::authority_path(dir))?)?;
        let uses = Contents::of_pem(&read(&Role::Coordinator.certificate_path(dir))?)?.generation;
        let own = self.generations.iter().map(|it| Contents::of_pem(&it.root)).collect::<Result<_>>()?;
        Ok(progress(own, self.uses) < progress(roots.iter().map(Contents::of).collect::<Result<_>>()?, uses))
    }

    /// For a directory with no `authority.json`. The other files have all that a rotation needs of it: only the roots'
    /// keys are gone, and the names of the nodes that were being revoked, whose folders have been removed.
    fn from_files(dir: &Path) -> Result<Self> {
        let pem = read(&Keys::authority_path(dir))?;
        let count = parse_certificates(&pem)?.len();
        ensure!(count <= 2, "ca.pem has more than two roots");
        let secrets = |root: &str| {
            let number = Contents::of_pem(root)?.generation;
            let tokens = if count == 1 { load_tokens(dir)? } else { rotating_tokens(dir, number)? };
            Ok(Secrets {
                number,
                root: root.trim().into(),
                root_key: None,
                fabric: fabric_secret(dir, Role::Switch, number)?,
                tokens,
            })
        };
        let roots = pem.split_inclusive("-----END CERTIFICATE-----").take(count);
        let mut generations = roots.map(secrets).collect::<Result<Vec<_>>>()?;
        generations.sort_by_key(|it| it.number);
        let certificate = Contents::of_pem(&read(&Role::Coordinator.certificate_path(dir))?)?;
        let (nodes, uses) = (nodes_with_folders(dir)?, certificate.generation);
        Ok(Self { nodes, uses, ..Self::new(generations, hosts_in(certificate).collect())? })
    }

    /// A state from a backup lacks the hosts and nodes that have been issued keys since, and would shut them out at the
    /// next rotation. Their certificates show them. What only the state has stays too, since a command may have been interrupted.
    fn add_issued(&mut self, dir: &Path) -> Result<()> {
        let present = |role: Role, dir: &Path| {
            let certificate = Contents::of_pem(&read(&role.certificate_path(dir)).ok()?).ok()?;
            let has_signed = |it: &Secrets| it.number == certificate.generation && it.root_key.is_some();
            self.generations.iter().any(has_signed).then_some(certificate)
        };
        let known = names(Role::Coordinator, None, &self.hosts);
        let hosts = present(Role::Coordinator, dir).into_iter().flat_map(hosts_in);
        self.hosts.extend(hosts.filter(|host| !known.contains(host)));
        let is_issued =
            |node: &&NodeName| present(node.role, &dir.join(NODES).join(node.to_string())).is_some();
        self.nodes.extend(nodes_with_folders(dir)?.difference(&self.revoked).filter(is_issued));
        Ok(())
    }
}

fn hosts_in(certificate: Contents) -> impl Iterator<Item = String> {
    certificate.names.into_iter().filter(|name| !name.ends_with(".invalid"))
}

fn nodes_with_folders(dir: &Path) -> Result<BTreeSet<NodeName>> {
    let mut nodes = BTreeSet::new();
    if dir.join(NODES).is_dir() {
        for folder in fs::read_dir(dir.join(NODES))? {
            nodes.extend(folder?.file_name().to_string_lossy().parse::<NodeName>());
        }
    }
    Ok(nodes)
}

impl Authority {
    /// Makes all the files of a new tier.
    pub fn create(dir: &Path, hosts: &[String], validity: Duration) -> Result<Self> {
        check_hosts(hosts)?;
        create_private_dir(dir)?;
        let handle = lock(dir)?;
        let exists = Keys::authority_path(dir).exists() || dir.join(STATE).exists();
        ensure!(!exists, "{} already holds keys; choose an empty directory", dir.display());
        let state = State::new(vec![Secrets::new("", 1, validity, true)?], hosts.into())?;
        let authority = Self { dir: dir.into(), state, handle, may_go_pairwise: true };
        authority.save().map(|()| authority)
    }

    /// Changes no file.
    pub fn open(dir: &Path) -> Result<Self> {
        let (handle, path) = (lock(dir)?, dir.join(STATE));
        let mut state: State = if path.exists() {
            serde_json::from_str(&read(&path)?).with_context(|| format!("{} is damaged", path.display()))?
        } else {
            let advice = || format!("{} is not the whole directory that `ferry keys` made", dir.display());
            State::from_files(dir).with_context(advice)?
        };
        ensure!(
            !state.is_behind(dir).unwrap_or(false),
            "{} is older than the other files, and would undo a rotation; put back a newer copy, or remove it and \
             run `ferry keys rotate`",
            path.display()
        );
        state.add_issued(dir)?;
        // Between rotations an operator may put tokens of their own choice in the files.
        if let ([only], Ok(tokens)) = (&mut state.generations[..], load_tokens(dir)) {
            only.tokens = tokens;
        }
        let may_go_pairwise = state.generations.iter().any(|it| pairwise::is_master(&it.fabric));
        Ok(Self { dir: dir.into(), state, handle, may_go_pairwise })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Has all of this node's files, and no others.
    pub fn folder_of(&self, node: NodeName) -> PathBuf {
        self.dir.join(NODES).join(node.to_string())
    }

    /// What every node should report once it has the present files.
    pub fn stage(&self) -> Result<Stage> {
        let roots = self.state.generations.iter().map(|it| Ok(Generation::of(&Contents::of_pem(&it.root)?)));
        Ok(Stage { trusts: roots.collect::<Result<_>>()?, uses: self.state.uses })
    }

    pub fn is_rotating(&self) -> bool {
        self.state.retiring.is_some()
    }

    pub fn revoked(&self) -> &BTreeSet<NodeName> {
        &self.state.revoked
    }

    /// Those that are being revoked, and must not be carrying traffic when they are cut off. None are, once that is done.
    pub fn guarded(&self) -> Vec<NodeName> {
        let State { revoked, forced, retiring, uses, .. } = &self.state;
        revoked.difference(forced).copied().filter(|_| *retiring >= Some(*uses)).collect()
    }

    /// Has these nodes shut out whatever they carry. The next change saves that.
    pub fn force(&mut self, nodes: &[NodeName]) {
        self.state.forced.extend(nodes);
    }

    /// Whether this node has a folder, or is being revoked.
    pub fn knows(&self, node: NodeName) -> bool {
        self.state.nodes.contains(&node) || self.state.revoked.contains(&node)
    }

    /// False until the first rotation of a directory whose root's key was thrown away.
    pub fn can_sign(&self) -> bool {
        self.in_use().is_ok_and(|secrets| secrets.root_key.is_some())
    }

    /// Gives each of these nodes a folder. Any `hosts` replace those in the certificates of coordinators and log members.
    pub fn issue(&mut self, nodes: &[NodeName], hosts: &[String]) -> Result<()> {
        check_hosts(hosts)?;
        if !hosts.is_empty() {
            self.state.hosts = hosts.into();
        }
        self.state.nodes.extend(nodes);
        self.state.revoked.retain(|node| !nodes.contains(node));
        self.state.forced.retain(|node| !nodes.contains(node));
        self.save()
    }

    /// Gives these nodes no more keys, and has the rotation go on until nothing that they may hold is trusted.
    /// The next step saves that, so nothing has changed if the step is refused.
    pub fn revoke(&mut self, nodes: &[NodeName]) {
        if nodes.iter().any(|node| !self.state.revoked.contains(node)) {
            self.state.retiring = self.state.generations.last().map(|newest| newest.number);
        }
        self.state.nodes.retain(|node| !nodes.contains(node));
        self.state.revoked.extend(nodes);
    }

    /// Takes the next step of a rotation, or the first of a new one. Every node must have the present files.
    pub fn advance(&mut self, validity: Duration, keep_tokens: bool) -> Result<Step> {
        let State { tier, generations, uses, retiring, revoked, forced, .. } = &mut self.state;
        let step = match &mut generations[..] {
            [only] if retiring.is_some_and(|old| old < only.number) => {
                *retiring = None;
                revoked.clear();
                forced.clear();
                Step::Done
            }
            [only] => {
                let mut next = Secrets::new(tier, only.number + 1, validity, self.may_go_pairwise)?;
                if keep_tokens {
                    next.tokens = only.tokens.clone();
                }
                *retiring = Some(only.number);
                generations.push(next);
                Step::Trust
            }
            [old, new] if *uses == old.number && !new.is_fit_for_use()? => {
                let replacements = Contents::of_pem(&new.root)?.replacements + 1;
                (new.root, new.root_key) = new_root(tier, new.number, replacements, validity)?;
                Step::TrustAnother
            }
            [old, new] if *uses == old.number => {
                *uses = new.number;
                Step::Use
            }
            _ => {
                generations.retain(|generation| generation.number == *uses);
                Step::Retire
            }
        };
        self.save().map(|()| step)
    }

    fn in_use(&self) -> Result<&Secrets> {
        let found = self.state.generations.iter().find(|it| it.number == self.state.uses);
        found.with_context(|| format!("{STATE} is damaged"))
    }

    /// Writes the state, and then every file that does not agree with it.
    pub fn save(&self) -> Result<()> {
        replace(&self.dir.join(STATE), &serde_json::to_string_pretty(&self.state)?)?;
        self.handle.sync_all()?;
        for role in Role::ALL {
            self.write_files(&self.dir, role, None)?;
        }
        for &node in &self.state.nodes {
            create_private_dir(&self.folder_of(node))?;
            self.write_files(&self.folder_of(node), node.role, Some(node))?;
        }
        for folder in self.state.revoked.iter().map(|&node| self.folder_of(node)).filter(|it| it.exists()) {
            fs::remove_dir_all(&folder).with_context(|| format!("cannot remove {}", folder.display()))?;
        }
        Ok(())
    }

    fn write_files(&self, dir: &Path, role: Role, node: Option<NodeName>) -> Result<()> {
        let generations = &self.state.generations;
        match (role, &generations[..]) {
            (Role::Switch | Role::Instance, [Secrets { number: 1, fabric, .. }])
                if !pairwise::is_master(fabric) =>
            {
                replace(&dir.join(FABRIC_SECRET), fabric)?;
            }
            (Role::Switch | Role::Instance, _) => {
                let lines =
                    generations.iter().map(|it| match node.is_some() && pairwise::is_master(&it.fabric) {
                        true => Ok(numbered_line(it.number, pairwise::PAIRWISE)),
                        false => it.fabric_lines(None),
                    });
                replace(&dir.join(FABRIC_SECRET), &lines.collect::<Result<String>>()?)?
            }
            (Role::Coordinator, _) => {
                if self.is_rotating() {
                    let lines = generations.iter().map(|it| numbered_line(it.number, &it.tokens.join(" ")));
                    replace(&dir.join(ROTATING_TOKENS), &String::from_iter(lines))?;
                }
                for (kind, token) in Token::ALL.into_iter().zip(&self.in_use()?.tokens) {
                    replace(&kind.path(dir), token)?;
                }
            }
            (Role::Log, _) => {}
        }
        self.write_certificate(dir, role, node)?;
        let pairwise = generations.iter().filter(|it| pairwise::is_master(&it.fabric));
        let pairwise = pairwise.filter(|_| matches!(role, Role::Switch | Role::Instance));
        let lines = pairwise.map(|it| it.fabric_lines(node)).collect::<Result<String>>()?;
        if !lines.is_empty() {
            let (key, _) = read_key_file(&role.key_path(dir))?;
            replace(&role.key_path(dir), &format!("{}\n{lines}", key.trim_end()))?;
        }
        let roots: Vec<_> = generations.iter().map(|it| it.root.trim()).collect();
        replace(&Keys::authority_path(dir), &roots.join("\n"))
    }

    /// Every certificate expires with its root, so a tier has one date to watch.
    fn write_certificate(&self, dir: &Path, role: Role, node: Option<NodeName>) -> Result<()> {
        let (secrets, names) = (self.in_use()?, names(role, node, &self.state.hosts));
        let present = read(&role.certificate_path(dir)).and_then(|pem| Contents::of_pem(&pem));
        let present =
            present.ok().filter(|it| it.generation == secrets.number && role.key_path(dir).exists());
        let Some(root_key) = &secrets.root_key else {
            // Until the next generation, a node that has no certificate gets its role's.
            let mut copies = [Role::key_path, Role::certificate_path]
                .into_iter()
                .filter(|_| node.is_some() && present.is_none());
            return copies.try_for_each(|path| replace(&path(role, dir), &read(&path(role, &self.dir))?));
        };
        if present.is_some_and(|it| it.names == names) {
            return Ok(());
        }
        let Contents { replacements, expires_unix_s, .. } = Contents::of_pem(&secrets.root)?;
        let root = root_params(&self.state.tier, secrets.number, replacements, expires_unix_s)?;
        let (issuer, key) = (Issuer::new(root, KeyPair::from_pem(root_key)?), new_key()?);
        let holder = node.map_or(role.to_string(), String::from);
        let certificate = leaf_params(names, holder, expires_unix_s)?.signed_by(&key, &issuer)?;
        // The certificate goes last, since it is what says that the pair is complete.
        replace(&role.key_path(dir), &key.serialize_pem())?;
        replace(&role.certificate_path(dir), &certificate.pem())
    }
}

/// What a rotation has just done to the files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum Step {
    #[strum(to_string = "Step 1 of 3: nodes are to accept the new keys beside the old.")]
    Trust,
    #[strum(
        to_string = "Step 1 of 3 again: the new root is out of date or its key is lost, so nodes are to accept another."
    )]
    TrustAnother,
    #[strum(to_string = "Step 2 of 3: nodes are to use the new keys.")]
    Use,
    #[strum(to_string = "Step 3 of 3: nodes are to refuse the old keys.")]
    Retire,
    #[strum(to_string = "The rotation is complete.")]
    Done,
}

fn load_tokens(dir: &Path) -> Result<[String; 2]> {
    Ok([Token::Operator.load(dir)?, Token::Viewer.load(dir)?])
}

fn check_hosts(hosts: &[String]) -> Result<()> {
    for host in hosts {
        let usable = ServerName::try_from(host.as_str()).is_ok();
        let reserved = host.to_ascii_lowercase().contains(".invalid");
        ensure!(
            usable && !reserved,
            "hosts: `{host}` is not a host; give a name or an address, with no port"
        );
    }
    Ok(())
}

fn lock(dir: &Path) -> Result<File> {
    let handle = File::open(dir).with_context(|| format!("cannot open {}", dir.display()))?;
    ensure!(handle.try_lock().is_ok(), "another `ferry keys` is at work in {}; wait for it", dir.display());
    Ok(handle)
}

fn create_private_dir(dir: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    created.with_context(|| format!("cannot create {}", dir.display()))
}

/// A reader finds the old text or the new, even after a loss of power. A file that has this text already is left alone.
fn replace(path: &Path, text: &str) -> Result<()> {
    if read(path).is_ok_and(|old| old.trim_end() == text.trim_end()) {
        return Ok(());
    }
    let next = path.with_file_name(".next");
    fs::remove_file(&next).ok();
    write_private(&next, text)?;
    let replaced = File::open(&next).and_then(|file| file.sync_all()).and_then(|()| fs::rename(&next, path));
    replaced.with_context(|| format!("cannot write {}", path.display()))
}
