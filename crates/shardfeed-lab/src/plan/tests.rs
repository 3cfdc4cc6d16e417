use super::*;

const VILLAGE: &str = include_str!("../../../../scenarios/village-rejoin.toml");
const VALLEY: &str = include_str!("../../../../scenarios/valley-rejoin-1k.toml");

fn generate_plan(text: &str) -> Plan {
    Plan::generate(Scenario::parse(text, &[]).unwrap()).unwrap()
}

fn generate_village_with_event(event: &str) -> Plan {
    generate_plan(&format!(
        "{VILLAGE}\n[[events]]\n{}",
        event.replace("; ", "\n")
    ))
}

#[test]
fn seed_determines_the_plan() {
    let entries = generate_plan(VILLAGE).traffic.entries;
    assert_eq!(entries, generate_plan(VILLAGE).traffic.entries);
    assert_ne!(
        entries,
        generate_plan(&VILLAGE.replace("seed = 1", "seed = 2"))
            .traffic
            .entries
    );
}

#[test]
fn population_and_topology_match_the_scenario() {
    let Plan {
        population,
        topology,
        ..
    } = generate_plan(VILLAGE);
    let sizes: Vec<usize> = (0..120)
        .map(|group| population.get_group_members(group).len())
        .collect();
    assert_eq!(sizes.iter().sum::<usize>(), 1200 * 8);
    assert!(sizes.iter().all(|size| (2..=500).contains(size)));
    assert_eq!(
        (0..1200)
            .map(|member| population.count_devices(member))
            .sum::<u32>(),
        3600
    );
    assert_eq!(population.generate_follows(7).len(), 60);
    assert_eq!((topology.devices.len(), topology.relays.len()), (150, 6));
    assert_eq!(
        topology
            .devices
            .clone()
            .filter_map(|node| topology.find_relay(node))
            .count(),
        135
    );
    let lan_degrees: Vec<usize> = topology
        .devices
        .clone()
        .map(|node| {
            topology
                .get_node(node)
                .neighbors
                .iter()
                .filter(|other| topology.devices.contains(other))
                .count()
        })
        .collect();
    assert_eq!(lan_degrees.iter().max(), Some(&3));
    assert!(lan_degrees.iter().sum::<usize>() >= 440);
    assert!(
        topology
            .stand_ins
            .clone()
            .all(|node| topology.get_node(node).valley != 0)
    );
}

#[test]
fn reference_backlog_is_about_400_kb_per_device() {
    let plan = generate_plan(VALLEY);
    let mut missing_bytes = 0;
    for node in plan.topology.devices.clone().step_by(10) {
        let entries = plan
            .list_subscribed_entries(node)
            .into_iter()
            .map(|entry| plan.traffic.get_entry(entry));
        let missing =
            entries.filter(|entry| entry.time_s < 0.0 && !plan.is_held_initially(node, entry));
        missing_bytes += missing
            .map(|entry| u64::from(entry.content_bytes))
            .sum::<u64>();
    }
    assert!(
        (340_000..460_000).contains(&(missing_bytes / 100)),
        "{missing_bytes}"
    );
}

#[test]
fn content_identifies_its_entry_and_detects_changes() {
    let plan = generate_plan(VILLAGE);
    for entry in 0..500 {
        let content = plan.generate_content(entry, None);
        assert_eq!(
            content.len(),
            usize::from(plan.traffic.get_entry(entry).content_bytes)
        );
        assert!(
            serde_json::from_str::<serde_json::Value>(&content)
                .unwrap()
                .is_object()
        );
        assert_eq!(
            plan.identify_content(&content, |_| true),
            Some((entry, None))
        );
        assert_eq!(plan.identify_content(&content, |_| false), None);
        assert_eq!(plan.encode_content(entry), (content.clone().into(), false));
        assert_eq!(
            plan.identify_content(&content.replace("\"}", "x\"}"), |_| true),
            None
        );
    }
}

#[test]
fn corpus_contents_identify_their_entries_and_the_plan_has_their_stored_lengths() {
    let corpus = concat!(
        "content.corpus=",
        env!("CARGO_MANIFEST_DIR"),
        "/tests/lab/corpus.txt"
    );
    for setting in [
        "natural_lengths=false",
        "natural_lengths=true",
        "compression=false",
    ] {
        let overrides = [corpus.to_owned(), format!("content.{setting}")];
        let scenario = Scenario::parse(include_str!("../../tests/lab/sleep.toml"), &overrides);
        let plan = Plan::generate(scenario.unwrap()).unwrap();
        for (index, entry) in plan.traffic.list_entries() {
            let blob_id = (entry.blob_bytes > 0).then_some(BlobId([7; 32]));
            let content = plan.generate_content(index, blob_id);
            assert!(content.parse::<serde_json::Value>().unwrap()["text"].is_string());
            let has_origin =
                |other: &PlannedEntry| (other.author, other.target) == (entry.author, entry.target);
            assert_eq!(
                plan.identify_content(&content, has_origin),
                Some((index, blob_id))
            );
            assert_eq!(
                plan.identify_content(&format!(" {content}"), has_origin),
                None
            );
            assert_eq!(
                plan.encode_content(index).0.len(),
                usize::from(entry.content_bytes)
            );
        }
        let sizes = plan.get_content_sizes();
        assert_eq!(sizes.len(), 4);
        for sizes in sizes.values() {
            match setting {
                "compression=false" => assert_eq!(sizes.stored_bytes, sizes.json_bytes),
                _ => assert!(sizes.stored_bytes < sizes.json_bytes / 2, "{sizes:?}"),
            }
        }
    }
}

#[test]
fn relays_are_never_sources_of_group_entries() {
    let plan = generate_plan(VILLAGE);
    let group_entries = plan
        .traffic
        .entries
        .iter()
        .filter(|entry| matches!(entry.target, Target::Group(_)));
    assert!(
        group_entries
            .filter_map(|entry| entry.source)
            .all(|source| !plan.topology.relays.contains(&source))
    );
}

#[test]
fn partition_delays_the_delivery_deadline() {
    let plan = generate_village_with_event(
        "at_s = 20; kind = 'partition'; valleys = [0]; duration_s = 30",
    );
    let (near, far) = (plan.topology.relays.start, plan.topology.relays.end - 1);
    assert!(plan.reachability.is_connected(near, far, 0.0, 19.0));
    assert!(!plan.reachability.is_connected(near, far, 0.0, 21.0));
    assert_eq!(
        plan.reachability.find_lasting_path(near, far, 5.0),
        Some(50.0)
    );
    assert_eq!(
        plan.reachability.find_lasting_path(near, near + 1, 5.0),
        Some(5.0)
    );
}

#[test]
fn excluded_member_must_not_get_the_next_message() {
    let plan =
        generate_village_with_event("at_s = 30; kind = 'exclude'; count = 1; group_size = 500");
    let exclusion = plan.operations.exclusions[0];
    let message = plan
        .traffic
        .entries
        .iter()
        .find(|entry| entry.time_s == 30.0)
        .unwrap();
    let excluded = plan.topology.get_member_nodes(exclusion.member).start;
    let stand_in = plan.topology.get_group_stand_ins(exclusion.group)[0];
    assert_eq!(
        plan.get_requirement(excluded, message),
        Requirement::Forbidden
    );
    assert_eq!(
        plan.get_requirement(stand_in, message),
        Requirement::Required
    );
}

#[test]
fn burst_multiplies_the_write_rate() {
    let plan =
        generate_village_with_event("at_s = 20; kind = 'burst'; multiplier = 100; duration_s = 10");
    let entry_count = plan
        .traffic
        .entries
        .iter()
        .filter(|entry| (20.0..30.0).contains(&entry.time_s))
        .count();
    assert!((150..=277).contains(&entry_count), "{entry_count}");
}

#[test]
fn rejoin_events_take_disjoint_devices() {
    let text =
        format!("{VILLAGE}\n[[events]]\nat_s = 5\nkind = 'rejoin'\ndevices = 1\noutage_hours = 1");
    let error = Plan::generate(Scenario::parse(&text, &[]).unwrap()).unwrap_err();
    assert!(error.to_string().contains("events.2.devices"), "{error}");
}

#[test]
fn omitting_idle_logs_removes_only_history_that_no_device_holds() {
    let [complete, reduced] = [false, true].map(|value| {
        generate_plan(
            &VILLAGE.replace("[history]", &format!("[history]\nomit_idle_logs = {value}")),
        )
    });
    assert!(reduced.traffic.entries.len() < complete.traffic.entries.len());
    let list_entries = |plan: &Plan, node, start_s| -> Vec<PlannedEntry> {
        let entries = plan
            .list_subscribed_entries(node)
            .into_iter()
            .map(|entry| *plan.traffic.get_entry(entry));
        entries.filter(|entry| entry.time_s >= start_s).collect()
    };
    for (node, start_s) in [
        (0, f64::NEG_INFINITY),
        (complete.topology.relays.start, complete.history_end_s),
    ] {
        assert_eq!(
            list_entries(&reduced, node, start_s),
            list_entries(&complete, node, start_s)
        );
    }
}

#[test]
fn scenario_without_a_running_device_is_refused() {
    let text = "name = 'empty'; seed = 1; population.members = 4; online.devices = 0; \
        [[events]]; at_s = 1; kind = 'corrupt_peer'; count = 1";
    let scenario = Scenario::parse(&text.replace("; ", "\n"), &[]).unwrap();
    let error = Plan::generate(scenario).err().unwrap();
    assert!(error.to_string().contains("select no device"), "{error}");
}

#[test]
fn lead_time_applies_only_outside_the_rejoining_valley() {
    let overrides = ["run.lead_time_s=30".to_owned()];
    let plan = Plan::generate(Scenario::parse(VILLAGE, &overrides).unwrap()).unwrap();
    for (index, node) in (0..).zip(&plan.topology.nodes) {
        let expected_s = if node.valley == 0 { 0.0 } else { -30.0 };
        assert_eq!(plan.get_connection_time_s(index), expected_s);
    }
}

#[test]
fn only_a_share_of_the_devices_has_lan_links_and_the_others_have_a_relay() {
    let scenario = Scenario::parse(VILLAGE, &["topology.lan_share=0.5".into()]).unwrap();
    let topology = Plan::generate(scenario).unwrap().topology;
    let has_lan = |node: &NodeIndex| {
        (topology.get_node(*node).neighbors.iter()).any(|other| topology.devices.contains(other))
    };
    let has_relay = |node: &NodeIndex| topology.find_relay(*node).is_some();
    let devices = || topology.devices.clone();
    assert_eq!(devices().filter(has_lan).count(), 75);
    assert_eq!(devices().filter(has_relay).count(), 135);
    assert!(devices().all(|node| has_lan(&node) || has_relay(&node)));
}
