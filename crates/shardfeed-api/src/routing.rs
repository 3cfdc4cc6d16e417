//! Registers handlers at the paths and methods of their `#[utoipa::path]` attributes.

#[cfg(not(target_family = "wasm"))]
pub(crate) use utoipa_axum::routes;

/// Like `utoipa_axum::routes`, but without the code that builds the OpenAPI document, which would be
/// a tenth of a browser's download.
#[cfg(target_family = "wasm")]
macro_rules! routes {
    ($($handler:ident),+ $(,)?) => {{
        use utoipa::{Path, openapi::Paths};
        use utoipa_axum::PathItemExt;
        let (mut paths, mut router) = (Paths::new(), axum::routing::MethodRouter::new());
        $(utoipa_axum::paste! {
            let methods = [<__path_ $handler>]::methods();
            for method in &methods {
                router = router.on(method.to_method_filter(), $handler);
            }
            $crate::routing::add_path(&mut paths, [<__path_ $handler>]::path(), methods);
        })+
        (Vec::new(), paths, router)
    }};
}

#[cfg(target_family = "wasm")]
pub(crate) use routes;

#[cfg(target_family = "wasm")]
#[inline(never)]
pub(crate) fn add_path(
    paths: &mut utoipa::openapi::Paths,
    path: String,
    methods: Vec<utoipa::openapi::HttpMethod>,
) {
    paths.add_path_operation(path, methods, utoipa::openapi::path::Operation::new());
}
