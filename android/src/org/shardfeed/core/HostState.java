package org.shardfeed.core;

import java.io.IOException;
import org.json.*;

/** What the phone knows about its screen and network, and what follows for the node. */
public final class HostState {
  /** The node's timers stop while the processor sleeps. A wake sends nothing unless a timer is due. */
  public static final long WAKE_INTERVAL_MS = 50_000;
  /** The node reads the clock once a second, and a probe's answer needs a round trip. */
  public static final long WAKE_DURATION_MS = 3000;

  final boolean isAppVisible;
  private final String networkId;
  private final boolean isMetered;
  private final boolean isDataSaverOn;

  /** {@code networkId} is empty without a network. Android then reports "metered", although nothing can cost. */
  public HostState(boolean isAppVisible, String networkId, boolean isMetered, boolean isDataSaverOn) {
    this.isAppVisible = isAppVisible;
    this.networkId = networkId;
    this.isMetered = isMetered && !networkId.isEmpty();
    this.isDataSaverOn = isDataSaverOn;
  }

  /** Whether the node accepts links and needs multicast. */
  public boolean isServing() {
    return !isMetered;
  }

  /** {@code previous} is the state that this run of the node last got, or null. */
  void reportChanges(NodeClient client, HostState previous) throws IOException, JSONException {
    client.sendRequest("PUT", "/v1/network/mode",
        new JSONObject().put("is_low_power", !isAppVisible).put("is_metered", isMetered));
    String kind = !isMetered ? "wifi" : isDataSaverOn ? "data_saver" : "mobile";
    client.sendRequest("PUT", "/v1/prefetch", new JSONObject().put("network", kind));
    if (needsLinkTest(previous)) client.sendRequest("POST", "/v1/network/change", new JSONObject());
  }

  /** A low-power link may have been dead for minutes when the user opens the app. */
  boolean needsLinkTest(HostState previous) {
    return previous != null && (!networkId.equals(previous.networkId) || isAppVisible && !previous.isAppVisible);
  }
}
