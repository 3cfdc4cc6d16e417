//! Builds the WebAssembly engine that a relay serves, if this machine can.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

/// Names a directory that `scripts/build-browser-engine` has filled.
const PREBUILT_VARIABLE: &str = "SHARDFEED_BROWSER_ENGINE";
/// If set, a build of any profile includes the engine or fails.
const REQUIRED_VARIABLE: &str = "SHARDFEED_REQUIRE_BROWSER_APP";
/// The script's exit code if `scripts/install-browser-tools` has not run.
const MISSING_TOOLS_CODE: i32 = 3;
const SCRIPT_PATH: &str = "../../scripts/build-browser-engine";

fn main() {
    println!("cargo::rerun-if-env-changed={PREBUILT_VARIABLE}");
    println!("cargo::rerun-if-env-changed={REQUIRED_VARIABLE}");
    let is_required = env::var_os(REQUIRED_VARIABLE).is_some();
    // Cargo reports every profile that inherits from `release` as that, also an unoptimised one.
    let is_release = env::var("PROFILE").as_deref() == Ok("release")
        && env::var("OPT_LEVEL").as_deref() != Ok("0");
    let is_native = env::var("CARGO_CFG_TARGET_FAMILY").as_deref() != Ok("wasm");
    let directory = match env::var_os(PREBUILT_VARIABLE) {
        Some(directory) => {
            println!("cargo::rerun-if-changed={}", directory.display());
            PathBuf::from(directory)
        }
        None => {
            let directory =
                Path::new(&env::var_os("OUT_DIR").expect("cargo sets OUT_DIR")).join("engine");
            drop(fs::remove_dir_all(&directory));
            fs::create_dir(&directory).expect("OUT_DIR is writable");
            if is_native && (is_required || is_release) {
                build_engine(&directory, is_required);
            }
            directory
        }
    };
    println!("cargo::rustc-env=ENGINE_DIRECTORY={}", directory.display());
}

fn build_engine(output_directory: &Path, is_required: bool) {
    println!("cargo::rerun-if-changed={SCRIPT_PATH}");
    let status = Command::new("bash")
        .arg(SCRIPT_PATH)
        .arg(output_directory)
        .status();
    let lacks_tools = !Path::new(SCRIPT_PATH).exists()
        || status
            .as_ref()
            .map_or(true, |status| status.code() == Some(MISSING_TOOLS_CODE));
    if lacks_tools && !is_required {
        return println!(
            "cargo::warning=this build lacks the browser app; to add it, run scripts/install-browser-tools \
             in a checkout and build there"
        );
    }
    // Cargo shows the script's output only if this build script fails.
    assert!(
        status.as_ref().is_ok_and(|status| status.success()),
        "{SCRIPT_PATH} failed with {status:?}; its output is above"
    );
    for name in ["api", "core", "node", "store", "sync", "web"] {
        println!("cargo::rerun-if-changed=../shardfeed-{name}/src");
    }
    println!("cargo::rerun-if-changed=../../Cargo.lock");
}
