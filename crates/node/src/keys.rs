//! A tier's key directory: an authority, a certificate for each role, the fabric secret and the API's tokens.
//!
//! A host needs `ca.pem` and the files of its own role, and should be given no others.

use std::fmt;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use ferry_wire::{Identity, NodeId};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::log::Credentials;

const FOUNDED: &str = "founded";
const FABRIC_SECRET: &str = "fabric.secret";

/// What a certificate entitles its holder to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Coordinator,
    Switch,
    Instance,
    Log,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Coordinator, Self::Switch, Self::Instance, Self::Log];

    /// The DNS name that only this role's certificate has. No real host can have it (RFC 6761).
    pub const fn dns_name(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator.ferry.invalid",
            Self::Switch => "switch.ferry.invalid",
            Self::Instance => "instance.ferry.invalid",
            Self::Log => "log.ferry.invalid",
        }
    }

    pub fn server_name(self) -> ServerName<'static> {
        ServerName::try_from(self.dns_name()).expect("the roles' names are well formed")
    }

    /// Whether a certificate, whose signature has been checked, is of this role.
    pub fn holds(self, certificate: &CertificateDer<'_>) -> bool {
        ParsedCertificate::try_from(certificate)
            .and_then(|parsed| rustls::client::verify_server_name(&parsed, &self.server_name()))
            .is_ok()
    }

    pub fn certificate_path(self, dir: &Path) -> PathBuf {
        dir.join(format!("{self}.pem"))
    }

    pub fn key_path(self, dir: &Path) -> PathBuf {
        dir.join(format!("{self}.key"))
    }
}

impl From<NodeId> for Role {
    fn from(node: NodeId) -> Self {
        match node {
            NodeId::Coordinator(_) => Self::Coordinator,
            NodeId::Switch(_) => Self::Switch,
            NodeId::Worker(_) => Self::Instance,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.dns_name().trim_end_matches(".ferry.invalid"))
    }
}

/// A credential for the API.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Token {
    /// May change the tier.
    Operator,
    /// May only look.
    Viewer,
}

impl Token {
    pub fn path(self, dir: &Path) -> PathBuf {
        dir.join(match self {
            Self::Operator => "operator.token",
            Self::Viewer => "viewer.token",
        })
    }

    pub fn load(self, dir: &Path) -> Result<String> {
        read_secret(&self.path(dir))
    }
}

/// Leaves a note with the keys, which outlast any log, that a tier has been founded with them.
pub fn note_founding(dir: &Path, identity: Identity) -> Result<()> {
    let path = dir.join(FOUNDED);
    fs::write(&path, format!("{identity}\n")).with_context(|| format!("cannot write {}", path.display()))
}

pub fn note_of_founding(dir: &Path) -> Option<PathBuf> {
    Some(dir.join(FOUNDED)).filter(|path| path.exists())
}

/// What switches and instances share, and derive the keys of their datagrams from.
#[derive(Clone)]
pub struct FabricSecret(pub Vec<u8>);

impl FabricSecret {
    pub fn load(dir: &Path) -> Result<Self> {
        read_secret(&dir.join(FABRIC_SECRET)).map(|text| Self(text.into_bytes()))
    }
}

/// One role's side of mutual TLS 1.3.
#[derive(Clone)]
pub struct Keys {
    pub client: Arc<ClientConfig>,
    /// Admits any certificate of the tier: whoever accepts must check the role with [`Role::holds`].
    pub server: Arc<ServerConfig>,
    log: Credentials,
}

impl Keys {
    /// Makes all the files of a new tier. `hosts` are the names and addresses under which etcd and the
    /// API are reached. The authority's own key is thrown away, so nobody can sign anything more.
    pub fn generate(dir: &Path, hosts: &[String]) -> Result<()> {
        for host in hosts {
            let usable = ServerName::try_from(host.as_str()).is_ok();
            let reserved = host.to_ascii_lowercase().contains(".invalid");
            ensure!(
                usable && !reserved,
                "hosts: `{host}` is not a host; give a name or an address, with no port"
            );
        }
        let exists = Self::authority_path(dir).exists();
        ensure!(!exists, "{} already holds keys; choose an empty directory", dir.display());
        let created = DirBuilder::new().recursive(true).mode(0o700).create(dir);
        created.with_context(|| format!("cannot create {}", dir.display()))?;

        let authority = CertifiedIssuer::self_signed(authority_params(), new_key()?)?;
        for role in Role::ALL {
            let key = new_key()?;
            let certificate = role_params(role, hosts)?.signed_by(&key, &authority)?;
            write_private(&role.certificate_path(dir), &certificate.pem())?;
            write_private(&role.key_path(dir), &key.serialize_pem())?;
        }
        for path in [dir.join(FABRIC_SECRET), Token::Operator.path(dir), Token::Viewer.path(dir)] {
            write_private(&path, &random::<32>().map(|byte| format!("{byte:02x}")).concat())?;
        }
        write_private(&Self::authority_path(dir), &authority.pem())
    }

    /// Reads the authority's certificate, and this role's certificate and key.
    pub fn load(dir: &Path, role: Role) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(read_pem(&Self::authority_path(dir))?)?;
        let roots = Arc::new(roots);
        let (certificate, key) = Self::identity(dir, role)?;

        let mut client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())
            .with_context(|| format!("{} does not fit its certificate", role.key_path(dir).display()))?;
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(
                WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?,
            )
            .with_single_cert(vec![certificate], key)?;
        // Connections are long-lived, so resumption would only cost memory.
        client.resumption = rustls::client::Resumption::disabled();
        server.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        let log = Credentials {
            roots: read(&Self::authority_path(dir))?,
            identity: Some((read(&role.certificate_path(dir))?, read(&role.key_path(dir))?)),
            server_name: Some(Role::Log.dns_name().into()),
        };
        Ok(Self { client: Arc::new(client), server: Arc::new(server), log })
    }

    /// For members of the log that have the tier's own certificates.
    pub fn log_credentials(&self) -> Credentials {
        self.log.clone()
    }

    /// Tells these keys from those of any other tier.
    pub fn tier(&self) -> String {
        format!("{:016x}", xxhash_rust::xxh3::xxh3_64(self.log.roots.as_bytes()))
    }

    /// This role's certificate and key, for TLS of another kind than ours.
    pub fn identity(dir: &Path, role: Role) -> Result<(CertificateDer<'static>, PrivateKeyDer<'static>)> {
        let path = role.certificate_path(dir);
        let certificate = read_pem(&path)?;
        ensure!(role.holds(&certificate), "{} is not the certificate of the {role} role", path.display());
        Ok((certificate, read_pem(&role.key_path(dir))?))
    }

    /// Fails unless this role's certificate is valid for the address at which it is reached.
    pub fn check_host(dir: &Path, role: Role, host: IpAddr) -> Result<()> {
        let (certificate, _) = Self::identity(dir, role)?;
        let parsed = ParsedCertificate::try_from(&certificate)?;
        rustls::client::verify_server_name(&parsed, &host.into()).with_context(|| {
            let path = role.certificate_path(dir);
            format!(
                "the certificate {} is not for {host}, which must be among the --hosts of `ferry keys`",
                path.display()
            )
        })
    }

    pub fn authority_path(dir: &Path) -> PathBuf {
        dir.join("ca.pem")
    }
}

/// P-256 is as strong as the key exchange. A larger curve makes a handshake several times dearer, and a
/// rescale waits for hundreds of them.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

/// The cryptography behind all of Ferry's TLS.
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

/// Bytes that nobody can guess.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    rand::TryRngCore::try_fill_bytes(&mut rand::rngs::OsRng, &mut bytes).expect("the kernel has randomness");
    bytes
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Ferry tier authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn role_params(role: Role, hosts: &[String]) -> Result<CertificateParams> {
    let hosts = if matches!(role, Role::Coordinator | Role::Log) { hosts } else { &[] };
    let mut params = CertificateParams::new([&[role.dns_name().to_owned()], hosts].concat())?;
    params.distinguished_name.push(DnType::CommonName, role.to_string());
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(params)
}

pub(crate) fn write_private(path: &Path, text: &str) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| writeln!(file, "{}", text.trim_end()))
        .with_context(|| format!("cannot write {}", path.display()))
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path)
        .map_err(|error| anyhow!("cannot read {}: {error}; copy it from the tier's keys", path.display()))
}

/// Reads a file without the byte order mark that some editors put first.
pub(crate) fn read_text(path: &Path) -> Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

/// At least one.
pub(crate) fn parse_certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    all.ok().filter(|all| !all.is_empty()).context("it is not a certificate in PEM")
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T> {
    T::from_pem_slice(read(path)?.as_bytes()).with_context(|| format!("{} is not valid PEM", path.display()))
}

fn read_secret(path: &Path) -> Result<String> {
    let secret = read(path)?.trim().to_owned();
    ensure!(secret.len() >= 32, "{} is too short to be secret; use 32 characters or more", path.display());
    Ok(secret)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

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
            let (certificate, _) = Keys::identity(dir.path(), role).unwrap();
            assert!(Role::ALL.into_iter().all(|other| other.holds(&certificate) == (other == role)));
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
}
