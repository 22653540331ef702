//! One reading of a node's key directory, and the rules by which a running node refuses another.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use super::pairwise::share_of;
use super::secrets::{FABRIC_SECRET, ROTATING_TOKENS, fabric_secret, read_key_file, rotating_tokens};
use super::{
    Contents, FabricSecrets, Generation, Holder, Keys, Role, Stage, Token, parse_certificates, provider, read,
};
use crate::log::Credentials;

/// All the keys of one node at one moment.
pub struct KeySet {
    pub client: Arc<ClientConfig>,
    /// Admits any certificate of the tier: whoever accepts must check its names.
    pub server: Arc<ServerConfig>,
    /// Asks for no certificate.
    pub api: Arc<ServerConfig>,
    /// For members of the log that have the tier's own certificates.
    pub log: Credentials,
    /// Only switches and instances have any.
    pub fabric: FabricSecrets,
    /// Only a running coordinator has any.
    pub tokens: Vec<(Token, String)>,
    pub certificate: Contents,
    /// One or two, oldest first.
    roots: Vec<Contents>,
    der: CertificateDer<'static>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl KeySet {
    pub(super) fn read(dir: &Path, role: Role) -> Result<Self> {
        let paths = [Keys::authority_path(dir), role.certificate_path(dir), role.key_path(dir)];
        let [roots_name, certificate_name, key_name] =
            paths.each_ref().map(|path| path.display().to_string());
        let (roots_pem, certificate_pem, key_pem) =
            (read(&paths[0])?, read(&paths[1])?, read_key_file(&paths[2])?.0);

        let (store, roots) = read_roots(&roots_pem).context(roots_name)?;
        let der = parse_certificates(&certificate_pem).context(certificate_name.clone())?.swap_remove(0);
        ensure!(role.holds(&der), "{certificate_name} is not the certificate of the {role} role");
        let certificate = Contents::of(&der)?;
        let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes())
            .with_context(|| format!("{key_name} is not valid PEM"))?;

        let mut client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(store.clone())
            .with_client_auth_cert(vec![der.clone()], key.clone_key())
            .with_context(|| format!("{key_name} does not fit its certificate"))?;
        // A resumed session would outlive its certificate's root. Connections are long-lived, so it would gain little.
        client.resumption = rustls::client::Resumption::disabled();
        let server = |verifier| {
            let mut server = ServerConfig::builder_with_provider(provider())
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(verifier)
                .with_single_cert(vec![der.clone()], key.clone_key())?;
            server.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
            server.send_tls13_tickets = 0;
            anyhow::Ok(Arc::new(server))
        };
        let verifier = WebPkiClientVerifier::builder_with_provider(store, provider()).build()?;

        let mut fabric = FabricSecrets { sealing: certificate.generation, ..FabricSecrets::default() };
        for root in roots.iter().filter(|_| matches!(role, Role::Switch | Role::Instance)) {
            fabric.accepted.insert(root.generation, fabric_secret(dir, role, root.generation)?);
        }
        Ok(Self {
            client: Arc::new(client),
            server: server(verifier.clone())?,
            api: server(WebPkiClientVerifier::no_client_auth())?,
            log: Credentials {
                roots: roots_pem,
                identity: Some((certificate_pem, key_pem)),
                server_name: Some(Role::Log.dns_name().into()),
            },
            fabric,
            tokens: Vec::new(),
            certificate,
            roots,
            der,
            verifier,
        })
    }

    /// The bytes of each file that [`Self::read_for`] may read, by which to tell cheaply that none has changed.
    pub(super) fn raw_files(dir: &Path, role: Role) -> Vec<Option<Vec<u8>>> {
        let mut paths = vec![Keys::authority_path(dir), role.certificate_path(dir), role.key_path(dir)];
        match role {
            Role::Switch | Role::Instance => paths.push(dir.join(FABRIC_SECRET)),
            Role::Coordinator => {
                paths.extend([Token::Operator.path(dir), Token::Viewer.path(dir), dir.join(ROTATING_TOKENS)]);
            }
            Role::Log => {}
        }
        paths.iter().map(|path| std::fs::read(path).ok()).collect()
    }

    /// Reads all that a running node needs, and checks that the files belong together, and to this node.
    pub(super) fn read_for(dir: &Path, Holder { name, host }: Holder) -> Result<Self> {
        let mut set = Self::read(dir, name.role)?;
        let path = name.role.certificate_path(dir);
        let (certificate, path) = (&set.certificate, path.display());
        if let Some(named) = certificate.node() {
            ensure!(named == name, "{path} is the certificate of {named}, and this is {name}");
        }
        if let Some(host) = host {
            ensure!(
                certificate.names.contains(&host.to_string()),
                "the certificate {path} is not for {host}, which must be among the --hosts of `ferry keys`"
            );
        }
        // The date is left to its peers. A switch whose certificate has expired can still carry packets.
        let in_time = UnixTime::since_unix_epoch(Duration::from_secs(certificate.expires_unix_s));
        set.verifier.verify_client_cert(&set.der, &[], in_time).with_context(|| {
            format!("no root in ca.pem has signed the certificate {path}; copy all of this node's files")
        })?;
        for secret in set.fabric.accepted.values_mut() {
            *secret = share_of(secret, name).with_context(|| {
                format!(
                    "{} is not that of {name}; copy all of this node's files",
                    name.role.key_path(dir).display()
                )
            })?;
        }
        if name.role == Role::Coordinator {
            set.read_tokens(dir)?;
        }
        Ok(set)
    }

    fn read_tokens(&mut self, dir: &Path) -> Result<()> {
        let current = [Token::Operator.load(dir)?, Token::Viewer.load(dir)?];
        for root in self.roots.iter().filter(|_| self.roots.len() > 1) {
            let tokens = rotating_tokens(dir, root.generation)?;
            ensure!(
                root.generation != self.certificate.generation || tokens == current,
                "the tokens in {} are of another generation than the certificate; copy all of this node's files",
                dir.display()
            );
            self.tokens.extend(Token::ALL.into_iter().zip(tokens));
        }
        self.tokens.extend(Token::ALL.into_iter().zip(current));
        Ok(())
    }

    /// Fails if a node that runs with `old` would cut itself off by taking these.
    pub(super) fn may_follow(&self, old: &Self) -> Result<()> {
        ensure!(self.tier() == old.tier(), "these are the keys of another tier; use `ferry keys rotate`");
        let (stage, was) = (self.stage(), old.stage());
        ensure!(
            stage.progress() >= was.progress(),
            "the files ({stage}) are older than the keys in use ({was})"
        );
        for root in &self.roots {
            let generation = root.generation;
            // A root that is not yet in use may be replaced, as when it has expired or its key is lost.
            let is_replaced =
                |known: &Contents| was.uses < generation && known.replacements < root.replacements;
            match old.roots.iter().find(|known| known.generation == generation && !is_replaced(known)) {
                Some(known) => ensure!(
                    known.fingerprint == root.fingerprint
                        && self.fabric.accepted.get(&generation) == old.fabric.accepted.get(&generation),
                    "generation {generation} has another root or fabric secret than before; use `ferry keys rotate`"
                ),
                None => ensure!(
                    root.expires_unix_s > UnixTime::now().as_secs(),
                    "generation {generation} has already expired; check the clocks"
                ),
            }
        }
        Ok(())
    }

    pub(super) fn is_same_as(&self, other: &Self) -> bool {
        (&self.log, &self.fabric, &self.tokens) == (&other.log, &other.fabric, &other.tokens)
    }

    /// Tells these keys from those of any other tier. A rotation does not change it.
    pub fn tier(&self) -> &str {
        self.roots[0].tier()
    }

    pub fn trusts(&self, generation: u32) -> bool {
        self.roots.iter().any(|root| root.generation == generation)
    }

    /// Whether a connection that was made under this generation is to be closed. None is while a root has expired,
    /// since it might not be made again.
    pub fn retires(&self, generation: u32) -> bool {
        !self.trusts(generation)
            && self.roots.iter().all(|root| root.expires_unix_s > UnixTime::now().as_secs())
    }

    pub fn stage(&self) -> Stage {
        Stage { trusts: self.roots.iter().map(Generation::of).collect(), uses: self.certificate.generation }
    }
}

fn read_roots(pem: &str) -> Result<(Arc<RootCertStore>, Vec<Contents>)> {
    let (mut store, mut roots) = (RootCertStore::empty(), Vec::new());
    for root in parse_certificates(pem)? {
        roots.push(Contents::of(&root)?);
        store.add(root)?;
    }
    roots.sort_by_key(|root| root.generation);
    let belong_together = match &roots[..] {
        [old, new] => old.tier() == new.tier() && new.generation - old.generation == 1,
        roots => roots.len() == 1,
    };
    ensure!(belong_together, "it must have one root, or the two that `ferry keys rotate` has put there");
    Ok((Arc::new(store), roots))
}
