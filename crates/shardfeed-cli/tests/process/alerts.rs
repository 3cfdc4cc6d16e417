//! Chat settings, the feed of alerts, and Web Push against mock services on loopback.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use data_encoding::BASE64URL_NOPAD;
use futures_util::StreamExt;
use ring::rand::SystemRandom;
use ring::signature::{
    ECDSA_P256_SHA256_FIXED, ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair,
    UnparsedPublicKey,
};
use serde_json::{Value, json};

use crate::harness::{EXECUTABLE, TestNode, assert_refused, get_string, wait_until};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns two members of one group, and its id.
fn create_chat(relay: &TestNode) -> (TestNode, TestNode, String) {
    let [writer, reader] = [(); 2].map(|()| TestNode::start_device(&[relay]));
    let group_id = writer.create_group("growers");
    writer.add_member(&group_id, &reader);
    (writer, reader, group_id)
}

#[test]
fn commands_set_and_clear_the_chat_settings() {
    let node = TestNode::start(&[]);
    let group_id = node.create_group("growers");
    for command in ["mute", "pin", "archive"] {
        node.run_text_command(&["group", command, &group_id]);
    }
    let expected = json!({"is_muted": true, "is_pinned": false, "is_archived": true});
    assert_eq!(
        node.run_json_command(&["group", "pin", &group_id, "--undo"]),
        expected
    );
    assert_eq!(node.get(&format!("/v1/chats/{group_id}"))["is_muted"], true);
    assert!(
        node.run_failing_command(&["group", "mute", &"0".repeat(64)])
            .contains("not_found")
    );
}

#[test]
fn waiting_call_returns_the_next_alert_and_its_cursor_survives_a_crash() {
    let relay = TestNode::start_relay(&[]);
    let (writer, mut reader, group_id) = create_chat(&relay);
    let cursor = get_string(&reader.get("/v1/alerts"), "cursor");
    writer.send_message(&group_id, "bridge\u{1b} is open");
    let list = reader.get(&format!("/v1/alerts?after={cursor}&wait_ms=120000"));
    assert_eq!(list["alerts"][0]["preview"]["group_name"], "growers");
    reader.kill();
    reader.restart();
    let later = reader.run_json_command(&["alerts", "--after", &get_string(&list, "cursor")]);
    assert_eq!(
        (&later["alerts"], &later["is_snapshot"]),
        (&json!([]), &json!(false))
    );
    assert!(
        reader
            .run_text_command(&["alerts"])
            .contains(r"bridge\u{1b} is open")
    );
    reader.run_text_command(&["alerts", "settings", "--hide-previews", "true"]);
    assert!(
        reader
            .run_text_command(&["alerts"])
            .contains("Shardfeed  New message")
    );
    assert_refused(reader.client().get("/v1/alerts?after=x"), 400);
}

/// Starts a server that answers every request with `response`. Returns its origin and the requests' heads.
fn start_mock_service(response: String) -> (String, Receiver<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let origin = format!("http://{}", listener.local_addr().unwrap());
    let (sender, requests) = channel();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = lines.take_while(|line| !line.is_empty()).collect();
            write!(
                stream,
                "HTTP/1.1 {response}\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"
            )
            .unwrap();
            drop(sender.send(head));
        }
    });
    (origin, requests)
}

fn create_subscription(origin: &str) -> Value {
    // The scalar is at this offset in the PKCS #8 document that ring writes.
    const SCALAR_RANGE: std::ops::Range<usize> = 36..68;
    let (algorithm, rng) = (&ECDSA_P256_SHA256_FIXED_SIGNING, SystemRandom::new());
    let document = EcdsaKeyPair::generate_pkcs8(algorithm, &rng).unwrap();
    let key_pair = EcdsaKeyPair::from_pkcs8(algorithm, document.as_ref(), &rng).unwrap();
    json!({
        "endpoint": format!("{origin}/device"),
        "private_key": BASE64URL_NOPAD.encode(&document.as_ref()[SCALAR_RANGE]),
        "public_key": BASE64URL_NOPAD.encode(key_pair.public_key().as_ref()),
    })
}

#[test]
fn mirror_posts_a_signed_empty_push_only_to_a_listed_service_and_follows_no_redirect() {
    let (unlisted_origin, unlisted_requests) = start_mock_service("201 Created".into());
    let (origin, requests) = start_mock_service(format!(
        "303 See Other\r\nlocation: {unlisted_origin}/moved"
    ));
    let relay = TestNode::start(&["--relay", "--push-origin", &origin]);
    let (writer, mut reader, group_id) = create_chat(&relay);
    writer.post(
        &format!("/v1/groups/{group_id}/mirrors"),
        json!({"user_id": relay.get_user_id()}),
    );
    let other = TestNode::start_device(&[&relay]);
    writer.add_member(&group_id, &other);
    other.put("/v1/alerts/push", create_subscription(&unlisted_origin));
    let subscription = create_subscription(&origin);
    reader.put("/v1/alerts/push", subscription.clone());
    wait_until("the mirror has the subscription", || {
        reader.run_json_command(&["alerts", "push"])["covered_chat_count"] == 1
    });
    reader.stop();
    writer.send_message(&group_id, "secret");

    let head = requests.recv_timeout(TIMEOUT).unwrap();
    assert_eq!(head[0], "POST /device HTTP/1.1");
    assert!(head.contains(&"content-length: 0".into()), "{head:?}");
    let token = head
        .iter()
        .find_map(|line| line.strip_prefix("authorization: vapid t="));
    let (token, public_key) = token.unwrap().split_once(", k=").unwrap();
    assert_eq!(public_key, subscription["public_key"]);
    let decode = |text: &str| BASE64URL_NOPAD.decode(text.as_bytes()).unwrap();
    let (input, signature) = token.rsplit_once('.').unwrap();
    let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, decode(public_key));
    key.verify(input.as_bytes(), &decode(signature)).unwrap();
    let claims: Value = serde_json::from_slice(&decode(input.split_once('.').unwrap().1)).unwrap();
    assert_eq!(claims["aud"], origin);

    wait_until("the relay has handled the redirect", || {
        relay.read_log().contains("refused a push")
    });
    assert!(unlisted_requests.try_recv().is_err());
    assert_eq!(other.get("/v1/alerts/push")["covered_chat_count"], 0);
    assert_refused(
        other
            .client()
            .put("/v1/alerts/push", &create_subscription("file://")),
        400,
    );
}

/// Kills its process when the test ends.
struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        drop(self.0.kill());
        drop(self.0.wait());
    }
}

/// Starts a notification server on the bus at `address`. It reports each notification and each withdrawal.
fn start_mock_desktop(runtime: &tokio::runtime::Runtime, address: &str) -> Receiver<String> {
    type Hints = HashMap<String, zbus::OwnedVariant>;
    type Notify = (String, u32, String, String, String, Vec<String>, Hints, i32);
    let builder = zbus::connection::Builder::address(address).name("org.freedesktop.Notifications");
    let connection = runtime.block_on(builder.build()).unwrap();
    let (mut messages, (sender, calls)) = (zbus::MessageStream::from(&connection), channel());
    runtime.spawn(async move {
        while let Some(Ok(message)) = messages.next().await {
            let header = message.header();
            match header.member().map(|member| member.as_str()) {
                Some("Notify") => {
                    let (.., title, body, _, hints, _): Notify =
                        message.body().deserialize().unwrap();
                    let has_sound = hints.contains_key("sound-name");
                    drop(sender.send(format!("{title} | {body} | sound: {has_sound}")));
                    connection.reply(&header, &1_u32).await.unwrap();
                }
                Some("CloseNotification") => {
                    drop(sender.send("closed".into()));
                    connection.reply(&header, &()).await.unwrap();
                }
                _ => {}
            }
        }
    });
    calls
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it needs D-Bus")]
fn desktop_notification_is_shown_as_text_and_closed_when_the_chat_is_read() {
    let relay = TestNode::start_relay(&[]);
    let (writer, reader, group_id) = create_chat(&relay);
    let directory = tempfile::tempdir().unwrap();
    let address = format!("unix:path={}", directory.path().join("bus").display());
    let bus = Command::new("dbus-daemon")
        .args([
            "--session",
            "--nofork",
            "--print-address",
            "--address",
            &address,
        ])
        .stdout(Stdio::piped())
        .spawn();
    let mut bus = ChildGuard(bus.expect("scripts/install-test-tools installs dbus-daemon"));
    BufReader::new(bus.0.stdout.as_mut().unwrap())
        .read_line(&mut String::new())
        .unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let calls = start_mock_desktop(&runtime, &address);
    let command = Command::new(EXECUTABLE)
        .args(["alerts", "--desktop", "--data-dir"])
        .arg(reader.data_directory())
        .env("DBUS_SESSION_BUS_ADDRESS", &address)
        .spawn();
    let _command = ChildGuard(command.unwrap());
    writer.send_message(&group_id, "<b>rain</b>");
    let expected = "growers | &lt;b&gt;rain&lt;/b&gt; | sound: true";
    assert_eq!(calls.recv_timeout(TIMEOUT).unwrap(), expected);
    reader.delete(&format!("/v1/unread/{group_id}"));
    assert_eq!(calls.recv_timeout(TIMEOUT).unwrap(), "closed");
}
