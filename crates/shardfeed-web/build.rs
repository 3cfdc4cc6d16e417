//! Selects the directory of the WebAssembly engine, which `scripts/build-browser-engine` builds.

use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{env, fs};

/// Names a directory that `scripts/build-browser-engine` has filled.
const DIRECTORY_VARIABLE: &str = "SHARDFEED_BROWSER_ENGINE";
/// If set, a build without an engine fails.
const REQUIRED_VARIABLE: &str = "SHARDFEED_REQUIRE_BROWSER_APP";
const ENGINE_NAME: &str = "engine_bg.wasm";
/// The crates that are compiled into the engine.
const ENGINE_CRATES: [&str; 7] = ["api", "compression", "core", "node", "store", "sync", "web"];

fn main() {
    for name in [DIRECTORY_VARIABLE, REQUIRED_VARIABLE] {
        println!("cargo::rerun-if-env-changed={name}");
    }
    if env::var("CARGO_CFG_TARGET_FAMILY").as_deref() == Ok("wasm") {
        return;
    }
    let directory = find_engine_directory().unwrap_or_else(|problem| {
        let level = match env::var_os(REQUIRED_VARIABLE) {
            Some(_) => "error",
            None => "warning",
        };
        println!(
            "cargo::{level}=this build lacks the browser app, because {problem}; to add it, run \
             scripts/install-browser-tools in a checkout and build there again"
        );
        Path::new(&env::var_os("OUT_DIR").expect("cargo sets OUT_DIR")).join("no-engine")
    });
    println!("cargo::rustc-env=ENGINE_DIRECTORY={}", directory.display());
}

fn find_engine_directory() -> Result<PathBuf, String> {
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from) {
        println!("cargo::rerun-if-changed={}", directory.display());
        return get_engine_time(&directory).map(|_| directory);
    }
    let crate_directory = env::current_dir().expect("cargo runs this in the crate's directory");
    let root = crate_directory.ancestors().nth(2).unwrap_or(Path::new("/"));
    let target_directory = root.join(env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()));
    // Cargo reports every profile that inherits from `release` as that, also an unoptimised one.
    let is_release = env::var("PROFILE").as_deref() == Ok("release")
        && env::var("OPT_LEVEL").as_deref() != Ok("0");
    if !is_release && env::var_os(REQUIRED_VARIABLE).is_none() {
        // A debug build reads the files at run time, so a new engine recompiles nothing.
        return Ok(target_directory.join("browser/test-engine"));
    }

    let directory = target_directory.join("browser/engine");
    // Cargo would rerun this script in every build if the directory did not exist.
    drop(fs::create_dir_all(&directory));
    println!("cargo::rerun-if-changed={}", directory.display());
    let engine_time = get_engine_time(&directory)?;
    let sources = ENGINE_CRATES.map(|name| root.join(format!("crates/shardfeed-{name}/src")));
    for source in sources.into_iter().chain([root.join("Cargo.lock")]) {
        println!("cargo::rerun-if-changed={}", source.display());
        if find_latest_change(&source) > Some(engine_time) {
            return Err(format!("{} is newer than the engine", source.display()));
        }
    }
    Ok(directory)
}

fn get_engine_time(directory: &Path) -> Result<SystemTime, String> {
    let path = directory.join(ENGINE_NAME);
    find_latest_change(&path).ok_or_else(|| format!("{} is missing", path.display()))
}

/// Returns the latest modification time of the files at or below `path`.
fn find_latest_change(path: &Path) -> Option<SystemTime> {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .filter_map(|entry| find_latest_change(&entry.ok()?.path()))
            .max(),
        Err(_) => path.metadata().ok()?.modified().ok(),
    }
}
