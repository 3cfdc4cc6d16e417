//! Posts a mirror's Web Push requests (RFC 8030), signed with each device's VAPID key (RFC 8292).

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow};
use data_encoding::BASE64URL_NOPAD;
use ring::rand::SystemRandom;
use ring::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair};
use serde_json::json;
use shardfeed_node::app::alerts::PushSubscription;
use shardfeed_node::{Error, Node};
use tokio::sync::Semaphore;
use ureq::Agent;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// Further pushes wait in the node, which keeps at most one per device.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 32;
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const TOKEN_LIFETIME: Duration = Duration::from_hours(12);
/// How long the service keeps a push for a device that is offline.
const PUSH_LIFETIME: Duration = Duration::from_hours(72);
/// The status that is reported for a subscription whose keys cannot sign. It deletes the subscription.
const GONE_STATUS: u16 = 410;

/// Posts the node's due pushes until it stops. `contact_url` tells a push service who is sending.
pub(crate) async fn send_pushes(node: Node, contact_url: Option<String>) {
    let slots = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT));
    let mut agent = None;
    while slots.acquire().await.is_ok() {
        let limit = slots.available_permits();
        let requests = match node.call(move |app| app.take_due_pushes(limit)).await {
            Ok(requests) => requests,
            Err(Error::Stopped) => return,
            Err(error) => {
                tracing::warn!(%error, "cannot list the due pushes");
                Vec::new()
            }
        };
        let is_idle = requests.len() < limit;
        for request in requests {
            let slot = slots.clone().acquire_owned().await;
            let (node, runtime) = (node.clone(), tokio::runtime::Handle::current());
            let agent = agent.get_or_insert_with(create_agent).clone();
            let contact_url = contact_url.clone();
            // A thread of the blocking pool would delay the shutdown until the request's timeout.
            let result = std::thread::Builder::new().spawn(move || {
                let status = post_push(&agent, &request.subscription, contact_url.as_deref());
                runtime.spawn(async move {
                    drop(
                        node.call(move |app| app.finish_push(&request, status))
                            .await,
                    );
                    drop(slot);
                });
            });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot start a thread for a push");
            }
        }
        if is_idle {
            tokio::time::sleep(IDLE_POLL_INTERVAL).await;
        }
    }
}

/// The agent trusts the system's certificates, follows no redirect and uses no proxy.
fn create_agent() -> Agent {
    let certificates = rustls_native_certs::load_native_certs().certs;
    let roots =
        (certificates.iter()).map(|certificate| Certificate::from_der(certificate).to_owned());
    #[expect(
        deprecated,
        reason = "ring is the provider of the web port too, and a push has no content"
    )]
    let provider = tokio_rustls::rustls::crypto::ring::default_provider();
    let tls_config = TlsConfig::builder()
        .root_certs(RootCerts::new_with_certs(&Vec::from_iter(roots)))
        .unversioned_rustls_crypto_provider(Arc::new(provider));
    Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_global(Some(REQUEST_TIMEOUT))
        .tls_config(tls_config.build())
        .build()
        .into()
}

/// Returns the service's status, or `None` without an answer. The log never has the endpoint's path.
fn post_push(
    agent: &Agent,
    subscription: &PushSubscription,
    contact_url: Option<&str>,
) -> Option<u16> {
    let origin = subscription.parse_origin();
    let Ok(authorization) = create_authorization(subscription, contact_url) else {
        return Some(GONE_STATUS);
    };
    let response = (agent.post(&subscription.endpoint))
        .header("authorization", authorization)
        .header("ttl", PUSH_LIFETIME.as_secs())
        .header("urgency", "high")
        // The service replaces an undelivered push that has the same topic.
        .header("topic", "messages")
        .send(&[]);
    match response {
        Ok(response) => {
            let status = response.status().as_u16();
            if !matches!(status, 200..300 | 404 | 410) {
                tracing::warn!(origin, status, "a push service refused a push");
            }
            Some(status)
        }
        Err(error) => {
            tracing::warn!(origin, %error, "cannot reach a push service");
            None
        }
    }
}

fn create_authorization(
    subscription: &PushSubscription,
    contact_url: Option<&str>,
) -> Result<String> {
    let (private_key, public_key) = subscription.decode_keys().context("malformed VAPID key")?;
    let rng = SystemRandom::new();
    let key_pair = EcdsaKeyPair::from_private_key_and_public_key(
        &ECDSA_P256_SHA256_FIXED_SIGNING,
        &private_key,
        &public_key,
        &rng,
    )
    .map_err(|error| anyhow!("invalid VAPID key: {error}"))?;
    let mut claims = json!({
        "aud": subscription.parse_origin(),
        "exp": (UNIX_EPOCH.elapsed().unwrap_or_default() + TOKEN_LIFETIME).as_secs(),
    });
    if let Some(url) = contact_url.filter(|url| url.starts_with("https://")) {
        claims["sub"] = url.into();
    }
    let input = [json!({"typ": "JWT", "alg": "ES256"}), claims]
        .map(|part| BASE64URL_NOPAD.encode(part.to_string().as_bytes()))
        .join(".");
    let signature = (key_pair.sign(&rng, input.as_bytes()))
        .map_err(|_| anyhow!("cannot sign a VAPID token"))?;
    let signature = BASE64URL_NOPAD.encode(signature.as_ref());
    Ok(format!(
        "vapid t={input}.{signature}, k={}",
        subscription.public_key
    ))
}
