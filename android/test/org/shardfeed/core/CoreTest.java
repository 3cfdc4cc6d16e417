package org.shardfeed.core;

import java.io.*;
import java.net.Socket;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import org.json.*;

/** Arguments: NODE_EXECUTABLE EMPTY_DIRECTORY. Runs every method whose name starts with "test". */
public final class CoreTest {
  private static final int TIMEOUT_S = 60;
  private static String executable;

  private final DesktopHost host = new DesktopHost();
  private File directory;

  public static void main(String[] arguments) throws Exception {
    executable = arguments[0];
    int failureCount = 0;
    for (java.lang.reflect.Method method : CoreTest.class.getDeclaredMethods()) {
      if (!method.getName().startsWith("test")) continue;
      Locale.setDefault(Locale.ENGLISH);
      CoreTest test = new CoreTest();
      test.directory = Files.createDirectory(Path.of(arguments[1], method.getName())).toFile();
      try {
        method.invoke(test);
        System.out.println("PASS " + method.getName());
      } catch (java.lang.reflect.InvocationTargetException error) {
        failureCount++;
        System.out.println("FAIL " + method.getName());
        error.getCause().printStackTrace();
      }
    }
    System.exit(failureCount);
  }

  private static void assertEqual(Object actual, Object expected) {
    if (!Objects.equals(actual, expected)) throw new AssertionError("expected " + expected + ", but got " + actual);
  }

  private static void waitForValue(Callable<Object> getValue, Object expected) throws Exception {
    for (int attempt = 0; attempt < TIMEOUT_S * 20 && !expected.equals(getValue.call()); attempt++) Thread.sleep(50);
    assertEqual(getValue.call(), expected);
  }

  private NodeSupervisor createSupervisor(HostState state) throws IOException {
    Path packageFile = Files.writeString(directory.toPath().resolve("app.apk"), "PK\3\4");
    return new NodeSupervisor(List.of(executable), directory, packageFile.toFile(), state, host, host);
  }

  private static Thread startThread(Runnable task) {
    Thread thread = new Thread(task);
    thread.start();
    return thread;
  }

  private static void stopSupervisor(NodeSupervisor supervisor, Thread thread) throws InterruptedException {
    supervisor.stopNode();
    thread.join(TIMEOUT_S * 1000);
    assertEqual(thread.isAlive(), false);
  }

  private NodeClient waitForClient() throws InterruptedException {
    return Objects.requireNonNull(host.clients.poll(TIMEOUT_S, TimeUnit.SECONDS), () -> "no node is ready: " + host.exits);
  }

  private static String readMode(NodeClient client) throws Exception {
    JSONObject mode = client.sendRequest("GET", "/v1/network/mode", null);
    return mode.get("is_low_power") + " " + mode.get("is_metered") + " " + client.sendRequest("GET", "/v1/prefetch", null).get("network");
  }

  void testKilledNodeRestartsWithItsAccountAndStateAndAnotherToken() throws Exception {
    NodeSupervisor supervisor = createSupervisor(new HostState(true, "wifi", false, false));
    Thread thread = startThread(supervisor);
    NodeClient first = waitForClient();
    Object userId = first.sendRequest("GET", "/v1/status", null).get("user_id");
    assertEqual(first.origin.startsWith("http://127.0.0.1:"), true);
    assertEqual(readMode(first), "false false wifi");
    assertEqual(first.describeDownload().matches("(?s).*\nhttp://10\\.0\\.0\\.2:\\d+/android"), true);
    supervisor.setState(new HostState(false, "mobile", true, true));
    waitForValue(() -> readMode(first), "true true data_saver");
    assertEqual(first.describeDownload(), Text.SHARE_NEEDS_WIFI.format());

    ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
    NodeClient second = waitForClient();
    assertEqual(second.sendRequest("GET", "/v1/status", null).get("user_id"), userId);
    assertEqual(second.origin, first.origin);
    assertEqual(second.getAppUrl().equals(first.getAppUrl()), false);
    waitForValue(() -> readMode(second), "true true data_saver");
    stopSupervisor(supervisor, thread);
    assertEqual(ProcessHandle.current().children().count(), 0L);
  }

  void testWrongCodeOrPhraseCreatesNoAccountAndARightPhraseRecovers() throws Exception {
    for (NodeSupervisor.Account account : List.of(NodeSupervisor.Account.LINK, NodeSupervisor.Account.RECOVER)) {
      NodeSupervisor supervisor = createSupervisor(DesktopHost.BACKGROUND);
      supervisor.setAccount(account, "--relay");
      supervisor.run();
      assertEqual(host.exits.remove().isEmpty(), false);
      assertEqual(NodeSupervisor.hasAccount(directory), false);
    }
    NodeSupervisor original = createSupervisor(DesktopHost.BACKGROUND);
    Thread thread = startThread(original);
    NodeClient client = waitForClient();
    Object userId = client.sendRequest("GET", "/v1/status", null).get("user_id");
    String phrase = client.sendRequest("GET", "/v1/recovery-phrase", null).getString("phrase");
    stopSupervisor(original, thread);

    directory = Files.createDirectory(directory.toPath().resolve("second")).toFile();
    NodeSupervisor recovered = createSupervisor(DesktopHost.BACKGROUND);
    recovered.setAccount(NodeSupervisor.Account.RECOVER, phrase);
    thread = startThread(recovered);
    assertEqual(waitForClient().sendRequest("GET", "/v1/status", null).get("user_id"), userId);
    assertEqual(new File(directory, "recovery-phrase").exists(), false);
    stopSupervisor(recovered, thread);
  }

  void testDamagedCursorIsReplacedByASnapshot() throws Exception {
    Files.writeString(directory.toPath().resolve("alert-cursor"), "\0 damaged");
    host.shown.put("obsolete", "");
    NodeSupervisor supervisor = createSupervisor(DesktopHost.BACKGROUND);
    Thread thread = startThread(supervisor);
    waitForValue(() -> host.shown, Map.of());
    stopSupervisor(supervisor, thread);
  }

  void testRestartDelayDoublesUpToAMinuteAndResetsAfterALongRun() {
    List<Long> delays = new ArrayList<>();
    for (long delayMs = 0; delays.size() < 8; ) delays.add(delayMs = NodeSupervisor.computeRestartDelay(delayMs, 10));
    assertEqual(delays.toString(), "[1000, 2000, 4000, 8000, 16000, 32000, 60000, 60000]");
    assertEqual(NodeSupervisor.computeRestartDelay(60_000, 60_000), 1000L);
  }

  void testLinksAreTestedOnAnotherNetworkAndWhenTheAppOpens() {
    HostState visible = new HostState(true, "wifi", false, false);
    assertEqual(visible.needsLinkTest(null), false);
    assertEqual(visible.needsLinkTest(DesktopHost.BACKGROUND), true);
    assertEqual(DesktopHost.BACKGROUND.needsLinkTest(visible), false);
    assertEqual(new HostState(false, "other", false, false).needsLinkTest(DesktopHost.BACKGROUND), true);
    assertEqual(new HostState(false, "", true, false).isServing(), true);
  }

  void testResolverAnswersANameAndSurvivesMalformedQueries() throws Exception {
    try (NameResolver resolver = new NameResolver()) {
      for (String name : List.of("", "a".repeat(253), "unknown.test", "relay.test")) {
        try (Socket socket = new Socket("127.0.0.1", resolver.getPort())) {
          socket.getOutputStream().write((name + (name.length() == 253 ? "a" : "\n")).getBytes());
          assertEqual(Streams.readText(socket.getInputStream()), name.equals("relay.test") ? "192.0.2.1\n" : "");
        }
      }
    }
  }

  private static JSONObject createAlert(String alertId, String kind, String preview) throws JSONException {
    return new JSONObject("{group_id: 'g', unread_count: 1, is_new: true, is_silent: false, preview: " + preview + "}")
        .put("alert_id", alertId).put("kind", kind);
  }

  private void applyAlerts(boolean isAppVisible, boolean isSnapshot, List<String> withdrawnIds, JSONObject... alerts) throws JSONException {
    AlertFeed feed = new AlertFeed(host, new File(directory, "cursor"));
    feed.isAppVisible = isAppVisible;
    feed.applyChanges(new JSONObject().put("is_snapshot", isSnapshot)
        .put("withdrawn_ids", new JSONArray(withdrawnIds)).put("alerts", new JSONArray(List.of(alerts))));
  }

  void testAlertTextsInBothLanguages() throws JSONException {
    JSONObject[] alerts = {
      createAlert("direct", "unknown", "{group_name: null, user_name: 'Ann', entry: {content: {text: '%s <b>'}}}"),
      createAlert("group", "mention", "{group_name: 'Tea', user_name: null, entry: {content: {text: 5}}}").put("unread_count", 3),
      createAlert("invitation", "invitation", "{group_name: '', user_name: 'Ann', entry: null}"),
      createAlert("hidden", "message", "null").put("is_silent", true),
    };
    applyAlerts(false, false, List.of(), alerts);
    assertEqual(host.shown, Map.of("direct", "Ann|%s <b>", "group", "Tea|[3 unread] [Mentioned you] Unknown name: New message",
        "invitation", "Private group|Ann: New invitation", "hidden", "Shardfeed|New message|silent"));
    Locale.setDefault(Locale.SIMPLIFIED_CHINESE);
    applyAlerts(false, false, List.of(), alerts);
    assertEqual(host.shown.get("group"), "Tea|[3 条] [有人@我] 未知姓名: 新消息");
    for (Text text : Text.values()) assertEqual(text.format("").matches("(?s).*\\p{IsHan}.*"), true);
  }

  void testAlertShowsTheEditedText() throws JSONException {
    String preview = "{user_name: 'Ann', entry: {content: {text: 'At 8'}}, edited_text: 'At 9'}";
    applyAlerts(false, false, List.of(), createAlert("a", "message", preview));
    assertEqual(host.shown, Map.of("a", "Ann|At 9"));
  }

  void testUrgentNoticeSaysWhetherItIsCurrent() throws JSONException {
    String preview = "{notice: {kind: 'expired_warning', author_name: 'Ann', text: 'Flood', issued_at: 0, expires_at: 1}}";
    applyAlerts(false, false, List.of(), createAlert("a", "urgent_notice", preview).put("group_id", JSONObject.NULL));
    assertEqual(host.shown.get("a").matches("Expired warning · Issued .*, valid until .*\\|Ann: Flood"), true);
  }

  void testAlertsAreUpdatedOnlyWhileShownAndWithdrawn() throws JSONException {
    applyAlerts(true, false, List.of(), createAlert("a", "message", "null"));
    applyAlerts(false, false, List.of(), createAlert("a", "message", "null").put("is_new", false));
    assertEqual(host.shown, Map.of());
    host.shown.putAll(Map.of("a", "", "b", "", "c", ""));
    applyAlerts(false, false, List.of("b"));
    assertEqual(host.shown.keySet(), Set.of("a", "c"));
    applyAlerts(false, true, List.of(), createAlert("a", "message", "null").put("is_new", false));
    assertEqual(host.shown, Map.of("a", "Shardfeed|New message|update"));
  }

  void testPageKeepsToItsOriginAndGetsNoPrivateFile() {
    String origin = "http://127.0.0.1:765";
    assertEqual(PagePolicy.classifyUrl(origin, origin + "/#/chats"), PagePolicy.Navigation.WEB_VIEW);
    for (String url : List.of(origin + "6/", origin + "@example.org/", "HTTPS://example.org")) {
      assertEqual(PagePolicy.classifyUrl(origin, url), PagePolicy.Navigation.BROWSER);
    }
    for (String url : List.of("file:///data", "intent://a", "javascript:1")) {
      assertEqual(PagePolicy.classifyUrl(origin, url), PagePolicy.Navigation.REFUSED);
    }
    assertEqual(PagePolicy.isOwnUrl(null, "null/"), false);
    assertEqual(PagePolicy.isPickable("file:///data/key"), false);
    assertEqual(PagePolicy.isPickable("content://media/1"), true);
    assertEqual(PagePolicy.createOpenScript("'; alert(1); '"), null);
    assertEqual(PagePolicy.createOpenScript("a".repeat(64)).contains("location.hash = '#/groups/" + "a".repeat(64) + "'"), true);
    assertEqual(PagePolicy.findPermission("android.webkit.resource.MIDI_SYSEX"), null);
    assertEqual(PagePolicy.findPermission("android.webkit.resource.AUDIO_CAPTURE"), "android.permission.RECORD_AUDIO");
    assertEqual(PagePolicy.hasVendorTaskKiller("HUAWEI") && !PagePolicy.hasVendorTaskKiller("Google"), true);
  }
}
