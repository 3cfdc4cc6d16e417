//! The libFuzzer entry point. One executable serves all targets, which saves a link per target.
//!
//! `FUZZ_TARGET` selects the target. If `FUZZ_SEED_DIRECTORY` is set, the program instead writes
//! each target's seeds to a subdirectory of it and exits.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs, io};

use shardfeed_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS
        .iter()
        .find(|target| target.name == name)
        .unwrap_or_else(|| {
            let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
            eprintln!(
                "FUZZ_TARGET is {name:?}, expected one of: {}",
                names.join(", ")
            );
            std::process::exit(2)
        })
});

fn write_seeds(output_directory: &Path) -> io::Result<()> {
    for target in TARGETS {
        let directory = output_directory.join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, seed) in (target.create_seeds)().iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}

fn initialize_process() {
    if let Some(directory) = env::var_os("FUZZ_SEED_DIRECTORY") {
        write_seeds(directory.as_ref()).expect("FUZZ_SEED_DIRECTORY is writable");
        std::process::exit(0);
    }
    TARGET.check_seeds();
}

libfuzzer_sys::fuzz_target!(init: initialize_process(), |input: &[u8]| {
    (TARGET.run_input)(input);
});
