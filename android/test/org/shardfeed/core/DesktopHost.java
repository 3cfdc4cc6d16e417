package org.shardfeed.core;

import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import org.json.JSONObject;

/** Replaces NodeService on a desktop JVM. */
public class DesktopHost implements NodeSupervisor.Listener, AlertFeed.Notifier {
  static final HostState BACKGROUND = new HostState(false, "wifi", false, false);

  final BlockingQueue<NodeClient> clients = new LinkedBlockingQueue<>();
  final BlockingQueue<String> exits = new LinkedBlockingQueue<>();
  /** The shown notifications by id. */
  final Map<String, String> shown = new ConcurrentHashMap<>();

  @Override public void onReady(NodeClient client) { clients.add(client); }
  @Override public void onExit(String message) { exits.add(message); }
  @Override public void onLog(String line) {}
  @Override public Set<String> listShownIds() { return new HashSet<>(shown.keySet()); }
  @Override public void cancelAlert(String alertId) { shown.remove(alertId); }

  @Override public void showAlert(String alertId, String groupId, String title, String body, boolean isSilent, boolean isUpdate) {
    shown.put(alertId, title + "|" + body + (isSilent ? "|silent" : "") + (isUpdate ? "|update" : ""));
  }

  /** Arguments: DIRECTORY APK LAUNCHER... Prints each new alert. The input lines "mobile" and "wifi" change the network. */
  public static void main(String[] arguments) throws IOException {
    DesktopHost host = new DesktopHost() {
      @Override public void onLog(String line) { System.err.println(line); }

      @Override public void showAlert(String alertId, String groupId, String title, String body, boolean isSilent, boolean isUpdate) {
        super.showAlert(alertId, groupId, title, body, isSilent, isUpdate);
        if (!isUpdate) System.out.println(new JSONObject(Map.of("title", title, "body", body)));
      }
    };
    NodeSupervisor supervisor = new NodeSupervisor(Arrays.asList(arguments).subList(2, arguments.length),
        new File(arguments[0]), new File(arguments[1]), BACKGROUND, host, host);
    new Thread(supervisor).start();
    for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
      String network = input.nextLine();
      supervisor.setState(new HostState(false, network, network.equals("mobile"), false));
    }
    supervisor.stopNode();
  }
}
