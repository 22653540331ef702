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
use reqwest::{Certificate, Method, RequestBuilder};
use serde::de::DeserializeOwned;

use super::server::READ_TIMEOUT;
use crate::keys::{self, Keys, Role};
use crate::streams::Target;

/// Well within the time that a follower gives the leader to answer.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(1);

/// Whatever its address, it must show a coordinator's certificate, under the roots as they are at each request.
pub struct Endpoint {
    pub address: Target,
    roots: Box<dyn Fn() -> Result<String> + Send + Sync>,
    /// A client, and the roots that it was made with.
    http: Mutex<(reqwest::Client, String)>,
}

impl Endpoint {
    /// Trusts the roots in this key directory.
    pub fn new(address: SocketAddr, keys: &Path) -> Result<Self> {
        let path = Keys::authority_path(keys);
        Self::trusting(address.into(), move || keys::read_text(&path))
    }

    pub fn trusting(
        address: Target,
        roots: impl Fn() -> Result<String> + Send + Sync + 'static,
    ) -> Result<Self> {
        let pem = roots()?;
        Ok(Self { http: Mutex::new((client(&address, &pem)?, pem)), address, roots: Box::new(roots) })
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let mut http = self.http.lock();
        if let Ok(roots) = (self.roots)()
            && roots != http.1
            && let Ok(client) = client(&self.address, &roots)
        {
            *http = (client, roots);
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

fn client(address: &Target, roots: &str) -> Result<reqwest::Client> {
    let roots = keys::parse_certificates(roots).context("ca.pem")?;
    Ok(reqwest::Client::builder()
        .tls_certs_only(roots.iter().map(|root| Certificate::from_der(root)).collect::<Result<Vec<_>, _>>()?)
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
