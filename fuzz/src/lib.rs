//! Fuzz targets for every parser and protocol state machine. See docs/fuzzing.md.

mod author;
mod batch;
mod bundle;
mod compression;
mod feed;
mod files;
mod fixture;
mod group;
mod link;
mod media;
mod record;
mod router;
mod scenario;
mod script;
mod service;
mod session;
mod text;

/// A list of inputs.
type Seeds = Vec<Vec<u8>>;

/// A parser or state machine under test.
pub struct Target {
    /// The value of `FUZZ_TARGET` that selects it.
    pub name: &'static str,
    /// Processes one input. Returns `None` if the product rejected it, and panics on a defect.
    pub run_input: fn(&[u8]) -> Option<()>,
    /// Generates valid inputs with the product's own encoders.
    pub create_seeds: fn() -> Seeds,
}

impl Target {
    const fn new(
        name: &'static str,
        run_input: fn(&[u8]) -> Option<()>,
        create_seeds: fn() -> Seeds,
    ) -> Self {
        Self {
            name,
            run_input,
            create_seeds,
        }
    }

    /// Panics unless the target has seeds and the product accepts each one.
    pub fn check_seeds(&self) {
        let seeds = (self.create_seeds)();
        assert!(!seeds.is_empty(), "target {} has no seed", self.name);
        for (index, seed) in seeds.iter().enumerate() {
            assert!(
                (self.run_input)(seed).is_some(),
                "target {} rejects seed {index}",
                self.name
            );
        }
    }
}

/// All targets.
pub const TARGETS: &[Target] = &[
    Target::new("author", author::run_steps, author::create_seeds),
    Target::new("batch", batch::import_batches, batch::create_seeds),
    Target::new("bundle", bundle::import_bundle, bundle::create_seeds),
    Target::new("code", text::parse_code, text::create_code_seeds),
    Target::new(
        "compression",
        compression::convert_content,
        compression::create_seeds,
    ),
    Target::new("content", feed::index_content, feed::create_content_seeds),
    Target::new("cursor", feed::read_pages, feed::create_cursor_seeds),
    Target::new("entry", record::decode_entry, record::create_entry_seeds),
    Target::new(
        "envelope",
        group::open_envelope,
        group::create_envelope_seeds,
    ),
    Target::new(
        "file_block",
        files::verify_blocks,
        files::create_block_seeds,
    ),
    Target::new(
        "file_route",
        files::route_messages,
        files::create_route_seeds,
    ),
    Target::new(
        "link_frame",
        link::receive_records,
        link::create_record_seeds,
    ),
    Target::new(
        "link_handshake",
        link::receive_stream,
        link::create_stream_seeds,
    ),
    Target::new("media", media::clean_file, media::create_seeds),
    Target::new(
        "operation",
        group::compute_roster,
        group::create_operation_seeds,
    ),
    Target::new(
        "peer_address",
        text::parse_peer_address,
        text::create_address_seeds,
    ),
    Target::new("plan", scenario::generate_plan, scenario::create_plan_seeds),
    Target::new("proof", record::decode_proof, record::create_proof_seeds),
    Target::new("router", router::run_script, router::create_seeds),
    Target::new(
        "scenario",
        scenario::parse_scenario,
        scenario::create_scenario_seeds,
    ),
    Target::new("search", feed::search_text, feed::create_search_seeds),
    Target::new("service", service::run_script, service::create_seeds),
    Target::new("session", session::run_script, session::create_seeds),
    Target::new(
        "summary",
        session::reconcile_summaries,
        session::create_summary_seeds,
    ),
];
