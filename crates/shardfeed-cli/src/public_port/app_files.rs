//! The files of the browser app: the web app's screens, the host's scripts and the engine.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::{LazyLock, OnceLock};

use axum::Router;
use axum::body::Bytes;
use axum::http::{HeaderMap, HeaderName, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use data_encoding::HEXLOWER;
use shardfeed_store::Store;

/// The policy of the web app, plus its worker, WebAssembly and links to any relay.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; \
    style-src 'self'; img-src 'self' blob: data:; media-src blob:; connect-src 'self' ws: wss:; \
    manifest-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";
const APP_SCRIPT_TAG: &str =
    r#"<script src="/app/js/start.js" data-module="/app/js/main.js"></script>"#;
const HOST_TAGS: &str = r#"<link rel="manifest" href="/host/manifest.webmanifest" />
    <link rel="apple-touch-icon" href="/host/icon.png" />
    <link rel="stylesheet" href="/host/notices.css" />
    <script src="/app/js/start.js" data-module="/host/boot.js"></script>
    <link rel="modulepreload" href="/host/boot.js" />
    <link rel="modulepreload" href="/host/admission.js" />
    <link rel="modulepreload" href="/host/client.js" />
    <link rel="modulepreload" href="/host/channels.js" />
    <link rel="modulepreload" href="/host/notices.js" />
    <link rel="modulepreload" href="/host/start-reserve.js" />
    <link rel="modulepreload" href="/host/updates.js" />"#;
const ENGINE_PATH: &str = "/host/engine_bg.wasm";
const ENGINE_PART_PREFIX: &str = "/host/engine-parts/";
const ENGINE_PART_BYTES: usize = 256 << 10;
/// The size of a body before its compression, by which the service worker detects a truncated one.
const DECODED_LENGTH: HeaderName = HeaderName::from_static("decoded-length");
/// A service worker controls only the paths below its own.
const SERVICE_WORKER_PATH: &str = "/service-worker.js";
pub(crate) const MISSING_APP_MESSAGE: &str = "this build of shardfeed lacks the browser app; \
    run scripts/install-browser-tools and build it again with --release";

struct AppFile {
    media_type: String,
    content: Bytes,
    brotli_content: Bytes,
}

struct Release {
    /// A hash of all files. It is also the entity tag of each.
    version: String,
    files: BTreeMap<String, AppFile>,
    /// The slices of the engine with which a browser resumes its download. Each is compressed on first use.
    engine_parts: Vec<OnceLock<AppFile>>,
}

impl Release {
    fn find_file(&self, path: &str) -> Option<&AppFile> {
        let Some(index) = path.strip_prefix(ENGINE_PART_PREFIX) else {
            return self.files.get(resolve_path(path));
        };
        let index: usize = index.parse().ok()?;
        let engine = &self.files.get(ENGINE_PATH)?.content;
        let part = engine.chunks(ENGINE_PART_BYTES).nth(index)?;
        Some(self.engine_parts.get(index)?.get_or_init(|| AppFile {
            media_type: "application/octet-stream".into(),
            content: engine.slice_ref(part),
            brotli_content: compress_bytes(part),
        }))
    }
}

static RELEASE: LazyLock<Option<Release>> = LazyLock::new(assemble_release);

pub(super) fn create_router() -> Router {
    if RELEASE.is_none() {
        tracing::warn!("{MISSING_APP_MESSAGE}");
    }
    Router::new().fallback_service(get(serve_file))
}

fn assemble_release() -> Option<Release> {
    let host_files = shardfeed_web::list_files()?
        .into_iter()
        .map(|(name, file)| (format!("/host/{name}"), file));
    let app_files = shardfeed_ui::list_files()
        .into_iter()
        .map(|(name, file)| (format!("/app/{name}"), file));
    let mut sources = BTreeMap::from_iter(
        host_files
            .chain(app_files)
            .filter(|(path, _)| !path.ends_with(".d.ts")),
    );
    for (source, path) in [
        ("/app/index.html", "/"),
        ("/host/service-worker.js", SERVICE_WORKER_PATH),
    ] {
        let file = sources.remove(source)?;
        sources.insert(path.into(), file);
    }
    let mut hasher = blake3::Hasher::new();
    hasher
        .update(CONTENT_SECURITY_POLICY.as_bytes())
        .update(HOST_TAGS.as_bytes());
    for (path, file) in &sources {
        hasher
            .update(path.as_bytes())
            .update(&file.metadata.sha256_hash());
    }
    let version = HEXLOWER.encode(&hasher.finalize().as_bytes()[..12]);
    let mut compressed =
        BTreeMap::from_iter(sources.extract_if(.., |path, _| path.ends_with(".br")));
    let cached_paths = sources
        .keys()
        .map(String::as_str)
        .filter(|path| *path != SERVICE_WORKER_PATH);
    let cached_paths = Vec::from_iter(cached_paths).join(" ");
    // Without these, each level of imports would wait for the one above it.
    let modules = sources.keys().filter(|path| {
        path.starts_with("/app/js/") && path.ends_with(".js") && !HOST_TAGS.contains(*path)
    });
    let host_tags = modules.fold(HOST_TAGS.to_owned(), |tags, path| {
        format!("{tags}\n    <link rel=\"modulepreload\" href=\"{path}\" />")
    });
    let engine_bytes = sources.get(ENGINE_PATH)?.data.len();
    let files = sources.into_iter().map(|(path, file)| {
        let get_text = || String::from_utf8_lossy(&file.data);
        let content = match path.as_str() {
            "/" => get_text().replace(APP_SCRIPT_TAG, &host_tags).into(),
            SERVICE_WORKER_PATH | "/host/updates.js" | "/host/channels.js" | "/host/worker.js" => {
                get_text()
                    .replace("%ENGINE_BYTES%", &engine_bytes.to_string())
                    .replace("%ENGINE_PART_BYTES%", &ENGINE_PART_BYTES.to_string())
                    .replace("%STORE_VERSION%", &Store::SCHEMA_VERSION.to_string())
                    .replace("%VERSION%", &version)
                    .replace("%PATHS%", &cached_paths)
                    .into()
            }
            _ => convert_bytes(file.data),
        };
        let precompressed = compressed.remove(&format!("{path}.br"));
        let brotli_content =
            precompressed.map_or_else(|| compress_bytes(&content), |file| convert_bytes(file.data));
        (
            path,
            AppFile {
                media_type: file.metadata.mimetype().into(),
                content,
                brotli_content,
            },
        )
    });
    Some(Release {
        files: files.collect(),
        engine_parts: (0..engine_bytes.div_ceil(ENGINE_PART_BYTES))
            .map(|_| OnceLock::new())
            .collect(),
        version,
    })
}

fn convert_bytes(bytes: Cow<'static, [u8]>) -> Bytes {
    match bytes {
        Cow::Borrowed(bytes) => bytes.into(),
        Cow::Owned(bytes) => bytes.into(),
    }
}

fn compress_bytes(bytes: &[u8]) -> Bytes {
    let (buffer_bytes, quality, window_bits) = (4096, 9, 18);
    let mut writer = brotli::CompressorWriter::new(Vec::new(), buffer_bytes, quality, window_bits);
    writer
        .write_all(bytes)
        .expect("a vector accepts every write");
    writer.into_inner().into()
}

/// A browser whose store has version N asks for `/service-worker-N.js`. Only a release that can open
/// that store answers.
fn resolve_path(path: &str) -> &str {
    let version = (path.strip_prefix("/service-worker-"))
        .and_then(|rest| rest.strip_suffix(".js")?.parse().ok());
    match version {
        Some(0..=Store::SCHEMA_VERSION) => SERVICE_WORKER_PATH,
        _ => path,
    }
}

async fn serve_file(uri: Uri, request_headers: HeaderMap) -> Response {
    let Some(release) = RELEASE.as_ref() else {
        return (StatusCode::NOT_FOUND, MISSING_APP_MESSAGE).into_response();
    };
    let Some(file) = release.find_file(uri.path()) else {
        return (StatusCode::NOT_FOUND, "the browser app has no such file").into_response();
    };
    let get_header = |name| {
        request_headers
            .get(name)
            .and_then(|value| value.to_str().ok())
            .unwrap_or_default()
    };
    let entity_tag = format!("W/\"{}\"", release.version);
    let headers = [
        (header::CACHE_CONTROL, "no-cache"),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::CONTENT_TYPE, &file.media_type),
        (DECODED_LENGTH, &file.content.len().to_string()),
        (header::ETAG, &entity_tag),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::VARY, "accept-encoding"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    if get_header(header::IF_NONE_MATCH).contains(&release.version) {
        (StatusCode::NOT_MODIFIED, headers).into_response()
    } else if get_header(header::ACCEPT_ENCODING)
        .split(',')
        .any(|coding| coding.trim() == "br")
    {
        (
            headers,
            [(header::CONTENT_ENCODING, "br")],
            file.brotli_content.clone(),
        )
            .into_response()
    } else {
        (headers, file.content.clone()).into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_page_has_the_tag_that_the_host_replaces() {
        let page = shardfeed_ui::find_file("index.html").unwrap();
        assert!(String::from_utf8_lossy(&page.data).contains(APP_SCRIPT_TAG));
    }
}
