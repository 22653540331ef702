//! How a client reaches the log: the members' addresses, the certificates, and the prefix of the tier's keys.

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::ParsedCertificate;
use rustls::sign::CertifiedKey;

use crate::keys::{self, Role};

pub(super) const OWN_CLUSTER: &str = "An etcd cluster of your own";

/// The options of every command that talks to the log.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Access {
    /// The members of the log
    #[arg(long = "log", value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    pub members: Vec<Address>,
    /// The authorities that sign the members' certificates [default: the tier's own]
    #[arg(long = "log-ca", env = "FERRY_LOG_CA", value_name = "FILE", help_heading = OWN_CLUSTER)]
    pub authority: Option<PathBuf>,
    /// The client certificate to show them, followed by any intermediate ones
    #[arg(long = "log-cert", env = "FERRY_LOG_CERT", value_name = "FILE", help_heading = OWN_CLUSTER)]
    #[arg(requires_all = ["authority", "key"])]
    pub certificate: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long = "log-key", env = "FERRY_LOG_KEY", value_name = "FILE", help_heading = OWN_CLUSTER)]
    #[arg(requires = "certificate")]
    pub key: Option<PathBuf>,
    /// The name in the members' certificates [default: each one's host in --log]
    #[arg(long = "log-server-name", env = "FERRY_LOG_SERVER_NAME", value_name = "NAME")]
    #[arg(requires = "authority", value_parser = host, help_heading = OWN_CLUSTER)]
    pub server_name: Option<String>,
    /// What all of this tier's etcd keys begin with, such as /ferry/east/
    #[arg(long = "log-prefix", env = "FERRY_LOG_PREFIX", value_name = "TEXT")]
    #[arg(requires = "authority", help_heading = OWN_CLUSTER)]
    pub prefix: Option<String>,
}

impl Access {
    /// Members that have certificates of the tier's own authority.
    pub fn to(members: &[SocketAddr]) -> Self {
        Self { members: members.iter().map(|&member| member.into()).collect(), ..Self::default() }
    }

    /// Reads the files that the options name. None if they name none, and the tier's keys are to be used.
    pub(crate) fn read_credentials(&self) -> Result<Option<Credentials>> {
        let Some(authority) = &self.authority else { return Ok(None) };
        let (roots, _) = read_certificates(authority).context("--log-ca")?;
        let paths = self.certificate.as_deref().zip(self.key.as_deref());
        let identity = paths.map(|(certificate, key)| read_identity(certificate, key)).transpose()?;
        Ok(Some(Credentials { roots, identity, server_name: self.server_name.clone() }))
    }
}

/// A client's side of TLS, as PEM.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    pub roots: String,
    /// A certificate chain and its key.
    pub identity: Option<(String, String)>,
    /// Without one, each member must have a certificate for its host.
    pub server_name: Option<String>,
}

fn read_identity(certificate: &Path, key: &Path) -> Result<(String, String)> {
    let (chain_text, chain) = read_certificates(certificate).context("--log-cert")?;
    // Only these get into `ferry log-member`, whose disk check would take a prefix or an `owner` key for damage.
    ensure!(
        ![Role::Coordinator, Role::Log].into_iter().any(|role| role.holds(&chain[0])),
        "--log-cert: `ferry keys` made this certificate. With `ferry log-member`, leave out --log-ca, --log-cert, \
         --log-key and --log-prefix. For an etcd cluster of your own, give a certificate of its own authority"
    );
    ParsedCertificate::try_from(&chain[0]).with_context(|| {
        format!(
            "--log-cert: {} must be a certificate of X.509 version 3, as one with extensions is",
            certificate.display()
        )
    })?;
    let (key_text, key) = (keys::read_text(key).context("--log-key")?, key.display());
    let parsed = PrivateKeyDer::from_pem_slice(key_text.as_bytes())
        .with_context(|| format!("--log-key: {key} must hold a private key in PEM, with no passphrase"))?;
    CertifiedKey::from_der(chain, parsed, &keys::provider())
        .with_context(|| format!("--log-key: {key} cannot be used with {}", certificate.display()))?;
    Ok((chain_text, key_text))
}

fn read_certificates(path: &Path) -> Result<(String, Vec<CertificateDer<'static>>)> {
    let text = keys::read_text(path)?;
    let certificates = keys::parse_certificates(&text).with_context(|| path.display().to_string())?;
    Ok((text, certificates))
}

fn host(text: &str) -> Result<String> {
    ensure!(ServerName::try_from(text).is_ok(), "`{text}` is neither a host's name nor an address");
    Ok(text.into())
}

/// Where one member takes clients. A name is resolved afresh for each connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl FromStr for Address {
    type Err = anyhow::Error;

    /// Takes `HOST:PORT`, or a URL as etcd's own tools write it.
    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        ensure!(!text.starts_with("http://"), "the log holds secrets, so Ferry reaches it only over TLS");
        let text = text.strip_prefix("https://").unwrap_or(text).trim_end_matches('/');
        let split = text.rsplit_once(':').and_then(|(name, port)| Some((name, port.parse().ok()?)));
        let (name, port) = split.context("write HOST:PORT, such as 10.0.0.1:2379")?;
        Ok(Self { host: host(name.trim_matches(['[', ']']))?, port })
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self { host: address.ip().to_string(), port: address.port() }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(f, "[{}]:{}", self.host, self.port),
            false => write!(f, "{}:{}", self.host, self.port),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As `openssl x509 -req` makes it if it is given no extensions.
    const VERSION_1: &str = "\
-----BEGIN CERTIFICATE-----
MIIBHTCBxQIUS3Ni8naZV78LG06z4zGprdv9SrgwCgYIKoZIzj0EAwIwETEPMA0G
A1UEAwwGY2xpZW50MCAXDTI3MDExMDIwMDgzMVoYDzIxMjYxMjE3MjAwODMxWjAR
MQ8wDQYDVQQDDAZjbGllbnQwWTATBgcqhkjOPQIBBggqhkjOPQMBBwNCAATlGIgG
R/G6vdaEftSAX/T+hGj8andJ4moPYiYQYS6TfVaaUpadTPNX6Uqkev1IeuaL3Jhv
ZVndktrAKTi4q3gyMAoGCCqGSM49BAMCA0cAMEQCIE+BwYWvmc408Tv5kdJicWYP
WwZ6qyLd3LueIyEd6/qFAiA77W1zndsxx7HVuDpBw+PPEyWf9ZGU/HpXyB6wDDOW
eg==
-----END CERTIFICATE-----
";

    #[test]
    fn a_certificate_of_version_1_is_blamed_and_not_its_key() {
        let dir = tempfile::tempdir().unwrap();
        let [certificate, key] = ["client.pem", "client.key"].map(|name| dir.path().join(name));
        std::fs::write(&certificate, VERSION_1).unwrap();
        std::fs::write(&key, rcgen::KeyPair::generate().unwrap().serialize_pem()).unwrap();
        let error = read_identity(&certificate, &key).unwrap_err().to_string();
        assert!(error.starts_with("--log-cert") && error.contains("version 3"), "{error}");
    }

    #[test]
    fn an_address_may_be_written_as_etcd_writes_it() {
        for plain in ["etcd-1.example.com:2379", "10.0.0.1:2379", "[2001:db8::1]:2379"] {
            for text in [plain.into(), format!("https://{plain}"), format!(" https://{plain}/")] {
                assert_eq!(text.parse::<Address>().unwrap().to_string(), plain);
            }
        }
        for bad in ["", "etcd", "http://etcd:2379", "etcd:port", "https://etcd:2379/v3", "a b:1"] {
            assert!(bad.parse::<Address>().is_err(), "{bad}");
        }
    }
}
