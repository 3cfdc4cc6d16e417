//! The filter of the log. `EnvFilter` alone takes any unknown word for the only target to log.

use anyhow::{Context, Result, bail};
use shardfeed_core::normalize_code;
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

/// Parses the setting `log_filter`, and refuses a single word that is neither a level nor a crate of
/// this program.
pub(super) fn parse_log_filter(text: &str) -> Result<EnvFilter> {
    let directives = list_directives(text);
    if let Some(word) = directives.iter().find(|directive| {
        !directive.contains(['=', '['])
            && !directive.starts_with("shardfeed")
            && directive.parse::<LevelFilter>().is_err()
    }) {
        bail!(
            "invalid log_filter {text:?}: expected off, error, warn, info, debug, trace or TARGET=LEVEL, got {word:?}"
        );
    }
    build_filter(&directives).with_context(|| format!("invalid log_filter {text:?}"))
}

/// Parses `RUST_LOG`, which may name the targets of other programs.
pub(super) fn parse_environment_filter(text: &str) -> Result<EnvFilter> {
    build_filter(&list_directives(text)).with_context(|| format!("invalid RUST_LOG {text:?}"))
}

fn list_directives(text: &str) -> Vec<String> {
    let code = normalize_code(text);
    let directives = code.split([',', ';', '、']).filter(|part| !part.is_empty());
    let convert_directive = |directive: &str| match directive.strip_suffix("warning") {
        Some(target) if target.is_empty() || target.ends_with('=') => format!("{target}warn"),
        _ => directive.to_owned(),
    };
    directives.map(convert_directive).collect()
}

/// Targets that no directive names log their warnings.
fn build_filter(directives: &[String]) -> Result<EnvFilter> {
    Ok(EnvFilter::try_new(match directives {
        [] => "info".to_owned(),
        _ => format!("warn,{}", directives.join(",")),
    })?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn typed_filters_equal_the_clean_ones() {
        for (text, expected) in [
            ("Warning", "warn"),
            ("info ", "info"),
            ("", "info"),
            ("off", "off"),
            ("info， shardfeed_sync＝debug", "shardfeed_sync=debug,info"),
            ("shardfeed_sync=warning", "shardfeed_sync=warn,warn"),
        ] {
            assert_eq!(parse_log_filter(text).unwrap().to_string(), expected);
        }
    }

    #[test]
    fn an_unknown_word_is_refused_in_the_setting_and_keeps_warnings_in_the_environment() {
        let error = parse_log_filter("info,verbose").unwrap_err();
        assert!(error.to_string().contains("got \"verbose\""), "{error}");
        let filter = parse_environment_filter("other").unwrap();
        assert_eq!(filter.to_string(), "other=trace,warn");
    }
}
