//! `shardfeed demo`: a network of two valleys on loopback, with a partition that heals.

use std::{
    env,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{Client, LinkState, NodeProcess, Proxy, daemon::listen_for_termination, poll_until};

const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const POST_TEXT: &str = "The bridge is open again. 桥通了！";
const MESSAGE_TEXT: &str = "Picking starts at six tomorrow. 明早六点采茶。";
const WARNING_TEXT: &str = "The river is rising; go to the school. 河水上涨，请到学校。";

#[derive(Args)]
pub(crate) struct DemoArguments {
    /// Stop the nodes after the demonstration instead of waiting for Ctrl-C
    #[arg(long)]
    exit: bool,
}

struct DemoNode {
    name: &'static str,
    user_id: String,
    data_directory: PathBuf,
    process: NodeProcess,
}

/// `Mei - east relay - backhaul - west relay - Jun - Lan`. Only Mei and Lan share a group, so
/// everything between them crosses three non-members.
struct Cluster {
    mei: DemoNode,
    jun: DemoNode,
    lan: DemoNode,
    relays: [DemoNode; 2],
    backhaul: Proxy,
    is_interrupted: Arc<AtomicBool>,
}

/// Runs the demonstration. Every node and its data are removed on return.
pub(crate) fn run_demo(arguments: &DemoArguments) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    let _runtime_guard = runtime.enter();
    let is_interrupted = Arc::new(AtomicBool::new(false));
    let termination = tokio::spawn({
        let (signal, is_interrupted) = (listen_for_termination()?, is_interrupted.clone());
        async move {
            signal.await;
            is_interrupted.store(true, Ordering::Relaxed);
        }
    });

    let directory =
        TempDir::with_prefix("shardfeed-demo-").context("cannot create a temporary directory")?;
    println!("Starting two relays and three devices, each in its own process:\n");
    println!("    Mei --- east relay === backhaul === west relay --- Jun --- Lan\n");
    let cluster = Cluster::start(directory.path(), is_interrupted)?;
    let group_id = cluster.demonstrate_join()?;
    cluster.demonstrate_partition(&group_id)?;
    cluster.demonstrate_privacy()?;
    cluster.demonstrate_community()?;
    if !arguments.exit {
        cluster.print_instructions()?;
        runtime.block_on(termination)?;
    }
    drop(cluster);
    println!("\nStopped all nodes.");
    Ok(())
}

impl DemoNode {
    fn start(directory: &Path, name: &'static str, arguments: &[&str]) -> Result<Self> {
        let data_directory = directory.join(name.to_lowercase().replace(' ', "-"));
        let defaults = [
            "--no-discovery",
            "--listen=127.0.0.1:0",
            "--api=127.0.0.1:0",
        ];
        let log_path = data_directory.with_extension("log");
        let process = NodeProcess::spawn(
            &env::current_exe()?,
            &data_directory,
            defaults.iter().chain(arguments),
            &log_path,
        )?;
        let user_id = get_string(&process.client().get("/v1/status")?, "user_id")?;
        process.client().post(
            "/v1/entries",
            &json!({"purpose": "profile", "content": {"name": name}}),
        )?;
        Ok(Self {
            name,
            user_id,
            data_directory,
            process,
        })
    }

    fn client(&self) -> &Client {
        self.process.client()
    }

    fn address(&self) -> &str {
        &self.client().endpoint().listen
    }

    fn has_text(&self, query: &str, text: &str) -> Result<bool> {
        let entries = self
            .client()
            .list_all(&format!("/v1/entries?{query}"), "entries")?;
        Ok(entries.iter().any(|entry| entry["content"]["text"] == text))
    }

    fn has_group_in_state(&self, state: &str) -> Result<bool> {
        Ok(self
            .client()
            .list_all("/v1/groups", "groups")?
            .iter()
            .any(|group| group["state"] == state))
    }
}

impl Cluster {
    fn start(directory: &Path, is_interrupted: Arc<AtomicBool>) -> Result<Self> {
        let east = DemoNode::start(
            directory,
            "East relay",
            &["--relay", "--web-listen=127.0.0.1:0"],
        )?;
        let backhaul = Proxy::start(east.address().parse::<SocketAddr>()?)?;
        let west = DemoNode::start(
            directory,
            "West relay",
            &["--relay", "--peer", &backhaul.address().to_string()],
        )?;
        let mei = DemoNode::start(directory, "Mei", &["--peer", east.address()])?;
        let jun = DemoNode::start(directory, "Jun", &["--peer", west.address()])?;
        let lan = DemoNode::start(directory, "Lan", &["--peer", jun.address()])?;
        Ok(Self {
            mei,
            jun,
            lan,
            relays: [east, west],
            backhaul,
            is_interrupted,
        })
    }

    /// Polls `condition`, then prints `description` with the elapsed time.
    fn wait_until(&self, description: &str, condition: impl Fn() -> Result<bool>) -> Result<()> {
        let start = Instant::now();
        poll_until(STEP_TIMEOUT, || {
            if self.is_interrupted.load(Ordering::Relaxed) {
                return Some(Err(anyhow!("interrupted")));
            }
            condition().map(|is_met| is_met.then_some(())).transpose()
        })
        .with_context(|| {
            format!("timed out after {STEP_TIMEOUT:?} waiting until {description}")
        })??;
        println!("   {description} ({:.2} s)", start.elapsed().as_secs_f64());
        Ok(())
    }

    fn demonstrate_join(&self) -> Result<String> {
        println!("1. Mei and Lan follow each other, and Mei invites Lan to a private group.");
        let (mei, lan) = (self.mei.client(), self.lan.client());
        lan.put(&format!("/v1/follows/{}", self.mei.user_id), &json!({}))?;
        mei.put(&format!("/v1/follows/{}", self.lan.user_id), &json!({}))?;
        let group_id = get_string(
            &mei.post("/v1/groups", &json!({"name": "Tea growers 茶农"}))?,
            "group_id",
        )?;
        mei.post(
            &format!("/v1/groups/{group_id}/members"),
            &json!({"user_id": self.lan.user_id}),
        )?;
        self.wait_until("Lan has the invitation", || {
            self.lan.has_group_in_state("invited")
        })?;
        lan.post("/v1/groups/join", &json!({"group_id": group_id}))?;
        self.wait_until("Lan is a member", || self.lan.has_group_in_state("member"))?;
        Ok(group_id)
    }

    fn demonstrate_partition(&self, group_id: &str) -> Result<()> {
        println!("2. The backhaul goes down. Mei writes a post and a group message.");
        self.backhaul.set_state(LinkState::Disconnected);
        let entries = json!([
            {"purpose": "posts", "content": {"text": POST_TEXT}},
            {"group_id": group_id, "content": {"text": MESSAGE_TEXT}},
        ]);
        self.mei
            .client()
            .post("/v1/entries/batch", &json!({"entries": entries}))?;
        let has_post = |node: &DemoNode| node.has_text("purpose=posts", POST_TEXT);
        let has_message = || {
            self.lan
                .has_text(&format!("group_id={group_id}"), MESSAGE_TEXT)
        };
        self.wait_until("The east relay has the post", || has_post(&self.relays[0]))?;
        ensure!(
            !has_post(&self.lan)? && !has_message()?,
            "an entry crossed the disconnected backhaul"
        );
        println!("   Lan has neither");

        println!("3. The backhaul comes back.");
        self.backhaul.set_state(LinkState::Connected);
        self.wait_until(&format!("Lan has the post {POST_TEXT:?}"), || {
            has_post(&self.lan)
        })?;
        self.wait_until(
            &format!("Lan has the message {MESSAGE_TEXT:?}"),
            has_message,
        )
    }

    fn demonstrate_privacy(&self) -> Result<()> {
        println!("4. The relays and Jun forwarded the group's traffic without storing it.");
        for node in self.relays.iter().chain([&self.jun]) {
            let logs = node.client().list_all("/v1/logs", "logs")?;
            let is_foreign_group_log =
                |log: &&Value| !log["group_id"].is_null() && log["author"] != *node.user_id;
            let log_count = logs.iter().filter(is_foreign_group_log).count();
            println!("   {} holds {log_count} group logs", node.name);
            ensure!(
                log_count == 0,
                "{} is not a member but stores group logs",
                node.name
            );
        }
        Ok(())
    }

    fn demonstrate_community(&self) -> Result<()> {
        println!("5. Mei opens a cooperative's office and issues a card. Lan scans it.");
        let (office, lan) = (self.mei.client(), self.lan.client());
        office.put(
            "/v1/community",
            &json!({"name": "Wuyang Commons 五羊合作社"}),
        )?;
        for relay in &self.relays {
            (relay.client()).put("/v1/relay/community", &json!({"code": self.mei.user_id}))?;
        }
        let village = office.post("/v1/community/villages", &json!({"name": "Hekou 河口村"}))?;
        let group = office.post("/v1/groups", &json!({"name": "Hekou 河口村"}))?;
        let group_id = get_string(&group, "group_id")?;
        office.post(&format!("/v1/groups/{group_id}/cards"), &village)?;
        let poster = json!({"village_id": village["village_id"], "use_limit": 1});
        let card = office.post("/v1/community/posters", &poster)?;
        lan.put("/v1/enrolment", &json!({"code": card["code"]}))?;
        self.wait_until(
            "Lan is in the village's group, and nobody approved it by hand",
            || {
                let community = lan.get("/v1/community")?;
                Ok(community["community"]["enrolment"]["groups"][0]["state"] == "member")
            },
        )?;

        println!("6. The office warns the village.");
        let warning =
            json!({"text": WARNING_TEXT, "village_id": village["village_id"], "is_urgent": true});
        office.post("/v1/community/posts", &warning)?;
        self.wait_until(&format!("Lan's screen shows {WARNING_TEXT:?}"), || {
            let list = lan.get("/v1/community/posts?is_urgent=true&is_unread=true")?;
            Ok(list["posts"][0]["text"] == WARNING_TEXT)
        })
    }

    fn print_instructions(&self) -> Result<()> {
        println!("\nThe nodes are still running. Open them in a browser:\n");
        for node in [&self.mei, &self.jun, &self.lan]
            .into_iter()
            .chain(&self.relays)
        {
            println!(
                "    {:<11} {}",
                node.name,
                node.client().endpoint().get_app_link()
            );
        }
        match self.relays[0].client().get("/v1/status")?["browser_app_url"].as_str() {
            Some(url) => println!(
                "\nOr start a new device inside the browser, on the east relay:\n\n    {url}"
            ),
            None => println!("\nNote: {}.", crate::public_port::MISSING_APP_MESSAGE),
        }
        println!("\nOr use another terminal:\n");
        let executable = env::current_exe()?;
        for (node, command) in [
            (&self.mei, "post 'Hello, Lan'"),
            (&self.lan, "entries --purpose posts"),
        ] {
            println!(
                "    {} --data-dir {} {command}",
                executable.display(),
                node.data_directory.display()
            );
        }
        println!("\nCtrl-C stops all nodes and deletes their data.");
        Ok(())
    }
}

fn get_string(response: &Value, key: &str) -> Result<String> {
    let text = response[key]
        .as_str()
        .with_context(|| format!("no field {key:?} in the response {response}"))?;
    Ok(text.to_owned())
}
