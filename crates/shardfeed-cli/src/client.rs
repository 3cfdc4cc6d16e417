//! A blocking client for the HTTP API, used by the subcommands, the demo and the tests.

use std::{
    collections::BTreeMap,
    io::{self, BufReader, Read},
    path::{Path, PathBuf},
    time::Duration,
};

use serde::Serialize;
use serde_json::{
    Value,
    value::{RawValue, to_raw_value},
};
pub use ureq::http::Method;
use ureq::{Agent, AsSendBody, http::Request};

use crate::Endpoint;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(600);

/// The largest `limit` that list calls accept.
pub const MAX_PAGE_SIZE: usize = 1000;

/// A call failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ClientError {
    /// `api.json` is missing or unreadable.
    #[error(
        "no running node found in {data_directory:?}: start one with `shardfeed run`, or set --data-dir"
    )]
    Endpoint {
        /// The directory that was searched.
        data_directory: PathBuf,
        /// Why `api.json` could not be read.
        source: io::Error,
    },
    /// The node did not answer.
    #[error("cannot reach the node at {url}")]
    Transport {
        /// The base URL of the API.
        url: String,
        /// The connection error.
        source: Box<ureq::Error>,
    },
    /// The node refused the call.
    #[error("{message} ({code})")]
    Api {
        /// The HTTP status.
        status: u16,
        /// The machine-readable error code.
        code: String,
        /// The explanation.
        message: String,
    },
    /// A body could not be encoded or decoded.
    #[error("invalid JSON body")]
    Json(#[from] serde_json::Error),
}

/// A connection to one node's HTTP API.
#[derive(Clone)]
pub struct Client {
    endpoint: Endpoint,
    agent: Agent,
}

impl Client {
    /// Creates a client for `endpoint`. Proxy environment variables are ignored, so the token goes
    /// only to the node.
    pub fn new(endpoint: Endpoint) -> Self {
        Self::with_response_timeout(endpoint, Some(RESPONSE_TIMEOUT))
    }

    /// Returns a client for calls whose duration grows with the size of the store.
    pub fn remove_response_timeout(self) -> Self {
        Self::with_response_timeout(self.endpoint, None)
    }

    fn with_response_timeout(endpoint: Endpoint, timeout: Option<Duration>) -> Self {
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_recv_response(timeout)
            .build();
        Self {
            endpoint,
            agent: config.into(),
        }
    }

    /// Creates a client for the node that runs in `data_directory`.
    pub fn from_data_directory(data_directory: &Path) -> Result<Self, ClientError> {
        Endpoint::read(data_directory)
            .map(Self::new)
            .map_err(|source| ClientError::Endpoint {
                data_directory: data_directory.to_owned(),
                source,
            })
    }

    /// Returns the node's addresses and token.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Sends a GET request. `path` may include a query string.
    pub fn get(&self, path: &str) -> Result<Value, ClientError> {
        read_json(self.send(Method::GET, path, None, ())?)
    }

    /// Like [`Self::get`], but returns the response byte for byte.
    pub fn get_raw(&self, path: &str) -> Result<Box<RawValue>, ClientError> {
        let reader = self.send(Method::GET, path, None, ())?;
        Ok(serde_json::from_reader(BufReader::new(reader))?)
    }

    /// Sends a POST request with a JSON body.
    pub fn post(&self, path: &str, body: &impl Serialize) -> Result<Value, ClientError> {
        self.send_json(Method::POST, path, body)
    }

    /// Sends a PUT request with a JSON body.
    pub fn put(&self, path: &str, body: &impl Serialize) -> Result<Value, ClientError> {
        self.send_json(Method::PUT, path, body)
    }

    /// Sends a DELETE request.
    pub fn delete(&self, path: &str) -> Result<Value, ClientError> {
        read_json(self.send(Method::DELETE, path, None, ())?)
    }

    /// Follows `next` through every page of a list and returns the items under `key`.
    pub fn list_all(&self, path: &str, key: &str) -> Result<Vec<Value>, ClientError> {
        Ok(serde_json::from_str(
            self.merge_pages(path, key)?[key].get(),
        )?)
    }

    /// Like [`Self::list_all`], but returns the members of the last page, with all items under `key`.
    pub fn merge_pages(
        &self,
        path: &str,
        key: &str,
    ) -> Result<BTreeMap<String, Box<RawValue>>, ClientError> {
        let mut lists = BTreeMap::<_, Vec<Box<RawValue>>>::from([(key, Vec::new())]);
        let mut after = None;
        loop {
            let limit = Some(MAX_PAGE_SIZE.to_string());
            let page = self.get_raw(&append_query(path, [("limit", limit), ("after", after)]))?;
            let mut members: BTreeMap<String, Box<RawValue>> = serde_json::from_str(page.get())?;
            let get_member = |name| members.get(name).map_or("null", |member| member.get());
            for name in [key, "deletions"] {
                if let Some(items) = serde_json::from_str::<Option<Vec<_>>>(get_member(name))? {
                    lists.entry(name).or_default().extend(items);
                }
            }
            after = serde_json::from_str(get_member("next"))?;
            if after.is_none() {
                for (name, items) in lists {
                    members.insert(name.into(), to_raw_value(&items)?);
                }
                members.insert("next".into(), RawValue::NULL.to_owned());
                return Ok(members);
            }
        }
    }

    /// Sends a request with a JSON body and parses the response.
    pub fn send_json(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<Value, ClientError> {
        read_json(self.send(
            method,
            path,
            Some("application/json"),
            serde_json::to_vec(body)?,
        )?)
    }

    /// Sends a request with any body, such as a file, and returns the response body as a stream.
    pub fn send<B: AsSendBody>(
        &self,
        method: Method,
        path: &str,
        content_type: Option<&str>,
        body: B,
    ) -> Result<impl Read + Send + use<B>, ClientError> {
        Ok(self.send_request(method, path, content_type, body)?.1)
    }

    /// Like [`Client::send`], and also returns the headers of the response.
    pub(crate) fn send_request<B: AsSendBody>(
        &self,
        method: Method,
        path: &str,
        content_type: Option<&str>,
        body: B,
    ) -> Result<(ureq::http::HeaderMap, impl Read + Send + use<B>), ClientError> {
        let to_transport_error = |source| ClientError::Transport {
            url: self.endpoint.url.clone(),
            source: Box::new(source),
        };
        let mut request = Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.endpoint.url))
            .header("authorization", format!("Bearer {}", self.endpoint.token));
        if let Some(content_type) = content_type {
            request = request.header("content-type", content_type);
        }
        let request = request
            .body(body)
            .map_err(|error| to_transport_error(error.into()))?;
        let response = self.agent.run(request).map_err(to_transport_error)?;
        let (parts, body) = response.into_parts();
        let (status, reader) = (parts.status, body.into_reader());
        if status.is_success() {
            return Ok((parts.headers, reader));
        }
        let body = read_json(reader).unwrap_or_default();
        let get_field = |name: &str| body["error"][name].as_str().map(str::to_owned);
        Err(ClientError::Api {
            status: status.as_u16(),
            code: get_field("code").unwrap_or_else(|| "unknown".to_owned()),
            message: get_field("message").unwrap_or_else(|| format!("HTTP status {status}")),
        })
    }
}

/// Parses a response body returned by [`Client::send`].
pub fn read_json(reader: impl Read) -> Result<Value, ClientError> {
    Ok(serde_json::from_reader(BufReader::new(reader))?)
}

/// Appends the percent-encoded `parameters` that have a value to the query string of `path`.
pub fn append_query<'a>(
    path: &str,
    parameters: impl IntoIterator<Item = (&'a str, Option<String>)>,
) -> String {
    let present = parameters
        .into_iter()
        .filter_map(|(name, value)| Some((name, value?)));
    let query = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(present)
        .finish();
    match (query.is_empty(), path.contains('?')) {
        (true, _) => path.to_owned(),
        (false, true) => format!("{path}&{query}"),
        (false, false) => format!("{path}?{query}"),
    }
}
