//! Builds the WebAssembly engine that a relay serves, if this machine can.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

/// Names a directory that `scripts/build-browser-engine` has filled.
const PREBUILT_VARIABLE: &str = "SHARDFEED_BROWSER_ENGINE";
const SCRIPT_PATH: &str = "../../scripts/build-browser-engine";

fn main() {
    println!("cargo::rerun-if-env-changed={PREBUILT_VARIABLE}");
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
            if is_native && env::var("PROFILE").as_deref() == Ok("release") {
                build_engine(&directory);
            }
            directory
        }
    };
    println!("cargo::rustc-env=ENGINE_DIRECTORY={}", directory.display());
}

fn build_engine(output_directory: &Path) {
    println!("cargo::rerun-if-changed={SCRIPT_PATH}");
    let status = Command::new("bash")
        .arg(SCRIPT_PATH)
        .arg(output_directory)
        .status();
    if !status.is_ok_and(|status| status.success()) {
        return println!(
            "cargo::warning=this build lacks the browser app; to add it, run scripts/install-browser-tools \
             in a checkout and build there"
        );
    }
    for name in ["api", "core", "node", "store", "sync", "web"] {
        println!("cargo::rerun-if-changed=../shardfeed-{name}/src");
    }
    println!("cargo::rerun-if-changed=../../Cargo.lock");
}
