//! The way to one coordinator's API, for the command line and for the other coordinators.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Method, RequestBuilder};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore};
use serde::de::DeserializeOwned;

use super::bounds::READ_TIMEOUT;
use super::crowding::announcement;
use crate::keys::{self, Keys, Role};
use crate::streams::Target;

/// Well within the time that a follower gives the leader to answer.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(1);

/// Whatever its address, it must show a coordinator's certificate, under the roots as they are at each request.
pub struct Endpoint {
    pub address: Target,
    credentials: Box<dyn Fn() -> Result<Credentials> + Send + Sync>,
    /// A client, and what it was made with.
    http: Mutex<(reqwest::Client, Credentials)>,
}

/// The roots, in PEM, and the [announcement] of a token.
type Credentials = (String, Option<Vec<u8>>);

impl Endpoint {
    /// Trusts the roots in this key directory, and announces the token that its requests will have.
    pub fn new(address: SocketAddr, keys: &Path, token: Option<&str>) -> Result<Self> {
        let (path, announcement) = (Keys::authority_path(keys), token.map(announcement));
        Self::trusting(address.into(), move || Ok((keys::read_text(&path)?, announcement.clone())))
    }

    pub(super) fn trusting(
        address: Target,
        credentials: impl Fn() -> Result<Credentials> + Send + Sync + 'static,
    ) -> Result<Self> {
        let first = credentials()?;
        Ok(Self {
            http: Mutex::new((client(&address, &first)?, first)),
            address,
            credentials: Box::new(credentials),
        })
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let mut http = self.http.lock();
        if let Ok(credentials) = (self.credentials)()
            && credentials != http.1
            && let Ok(client) = client(&self.address, &credentials)
        {
            *http = (client, credentials);
        }
        http.0.request(
            method,
            format!("https://{}:{}{path}", Role::Coordinator.dns_name(), self.address.port()),
        )
    }
}

/// A request's URL has the name that every coordinator's certificate has, which says nothing of where to connect.
impl Resolve for Target {
    fn resolve(&self, _: Name) -> Resolving {
        Box::pin(std::future::ready(Ok(Box::new(self.addresses().into_iter()) as Addrs)))
    }
}

fn client(address: &Target, (roots, announcement): &Credentials) -> Result<reqwest::Client> {
    let mut store = RootCertStore::empty();
    keys::parse_certificates(roots)
        .context("ca.pem")?
        .into_iter()
        .try_for_each(|root| store.add(root))
        .context("ca.pem")?;
    let mut tls = ClientConfig::builder_with_provider(keys::provider())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(store)
        .with_no_client_auth();
    tls.alpn_protocols = [b"http/1.1".into()].into_iter().chain(announcement.clone()).collect();
    Ok(reqwest::Client::builder()
        .tls_backend_preconfigured(tls)
        .dns_resolver(Arc::new(address.clone()))
        .no_proxy()
        .connect_timeout(Duration::from_secs(1))
        .pool_idle_timeout(READ_TIMEOUT / 2)
        .build()?)
}

/// Asks all the coordinators at once, with the caller's token. Gives their answers in order, with None for the silent.
pub async fn ask_each<T>(coordinators: &[Endpoint], path: &str, headers: &HeaderMap) -> Vec<Option<T>>
where
    T: DeserializeOwned + Send + 'static,
{
    let ask = |endpoint: &Endpoint| {
        let token = headers.get(AUTHORIZATION).map(|token| (AUTHORIZATION, token.clone()));
        let request = endpoint.request(Method::GET, path).headers(token.into_iter().collect());
        tokio::spawn(async { request.timeout(COORDINATOR_TIMEOUT).send().await?.json::<T>().await })
    };
    let mut answers = Vec::new();
    for asked in coordinators.iter().map(ask).collect::<Vec<_>>() {
        answers.push(asked.await.ok().and_then(Result::ok));
    }
    answers
}
