//! What Ferry writes into certificates, and reads out of them. rustls checks their signatures and dates.
//!
//! A root's subject has the number of its generation. From the second on it also has the tier's name, which is the
//! fingerprint of the first. A root that replaces another of its generation says how many came before it.

use std::collections::BTreeSet;
use std::net::IpAddr;

use anyhow::{Context, Result};
use aws_lc_rs::digest::{SHA256, digest};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::CertificateDer;
use time::OffsetDateTime;
use x509_parser::extensions::GeneralName;

use super::{NodeName, Role, hex, parse_certificates};

const AUTHORITY: &str = "Ferry tier authority";
const REPLACEMENT: &str = "replacement ";

/// What a certificate says.
#[derive(Clone, Debug)]
pub struct Contents {
    /// That of the root which signed it.
    pub generation: u32,
    /// How many roots of that generation were given up, unused, before that one.
    pub replacements: u32,
    pub fingerprint: String,
    pub expires_unix_s: u64,
    /// Its DNS names and addresses.
    pub names: BTreeSet<String>,
    tier: Option<String>,
}

impl Contents {
    pub fn of(der: &CertificateDer<'_>) -> Result<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(der).context("it is not a certificate")?;
        let issuer = parsed.issuer().iter_common_name().find_map(|name| name.as_str().ok());
        let generation = issuer.and_then(|name| name.strip_prefix(AUTHORITY)?.trim().parse().ok());
        let tier = parsed.issuer().iter_organizational_unit().find_map(|unit| unit.as_str().ok());
        let replacements = parsed
            .issuer()
            .iter_organization()
            .find_map(|it| it.as_str().ok()?.strip_prefix(REPLACEMENT)?.parse().ok());
        let names = parsed.subject_alternative_name()?.into_iter().flat_map(|it| &it.value.general_names);
        let names = names.filter_map(|name| match *name {
            GeneralName::DNSName(name) => Some(name.to_owned()),
            GeneralName::IPAddress(&[a, b, c, d]) => Some(IpAddr::from([a, b, c, d]).to_string()),
            GeneralName::IPAddress(bytes) => {
                Some(IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_string())
            }
            _ => None,
        });
        Ok(Self {
            generation: generation.unwrap_or(1),
            replacements: replacements.unwrap_or(0),
            fingerprint: hex(&digest(&SHA256, der).as_ref()[..8]),
            expires_unix_s: parsed.validity().not_after.timestamp().try_into().unwrap_or(0),
            names: names.collect(),
            tier: tier.map(Into::into),
        })
    }

    /// Of the first certificate in the text.
    pub fn of_pem(pem: &str) -> Result<Self> {
        Self::of(&parse_certificates(pem)?[0])
    }

    /// The name of the tier whose root this is.
    pub fn tier(&self) -> &str {
        self.tier.as_ref().unwrap_or(&self.fingerprint)
    }

    /// None if any node of its role may use it.
    pub fn node(&self) -> Option<NodeName> {
        self.names.iter().find_map(|name| NodeName::from_dns_name(name))
    }

    /// Whether its holder may be this node.
    pub fn allows(&self, node: NodeName) -> bool {
        self.names.contains(node.role.dns_name()) && self.node().is_none_or(|named| named == node)
    }
}

/// P-256 is as strong as the key exchange. A larger curve makes a handshake several times dearer, and a
/// rescale waits for hundreds of them.
pub(super) fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

pub(super) fn root_params(
    tier: &str,
    generation: u32,
    replacements: u32,
    expires_unix_s: u64,
) -> Result<CertificateParams> {
    let mut params = params(Vec::new(), format!("{AUTHORITY} {generation}"), expires_unix_s)?;
    if generation > 1 {
        params.distinguished_name.push(DnType::OrganizationalUnitName, tier);
    }
    if replacements > 0 {
        params.distinguished_name.push(DnType::OrganizationName, format!("{REPLACEMENT}{replacements}"));
    }
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(params)
}

/// The names that a node's certificate has, or with no node, a role's.
pub(super) fn names(role: Role, node: Option<NodeName>, hosts: &[String]) -> BTreeSet<String> {
    let hosts = if matches!(role, Role::Coordinator | Role::Log) { hosts } else { &[] };
    let hosts = hosts.iter().map(|host| host.parse().map_or(host.clone(), |it: IpAddr| it.to_string()));
    hosts.chain([role.dns_name().into()]).chain(node.map(NodeName::dns_name)).collect()
}

pub(super) fn leaf_params(
    names: BTreeSet<String>,
    holder: String,
    expires_unix_s: u64,
) -> Result<CertificateParams> {
    let mut params = params(Vec::from_iter(names), holder, expires_unix_s)?;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(params)
}

/// Validity begins at rcgen's default of 1975, so that a host whose clock is behind can still join.
fn params(names: Vec<String>, common_name: String, expires_unix_s: u64) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_after = OffsetDateTime::from_unix_timestamp(expires_unix_s.try_into()?)?;
    Ok(params)
}
