package org.shardfeed.core;

import java.io.*;
import java.net.*;
import org.json.*;

/** The HTTP API of one run of the node. */
public final class NodeClient {
  static final int MAX_WAIT_MS = 300_000;
  private static final int TIMEOUT_MS = 30_000;

  public final String origin;
  private final String token;
  private final int webPort;

  NodeClient(JSONObject endpoint, int webPort) throws JSONException {
    origin = endpoint.getString("url");
    token = endpoint.getString("token");
    this.webPort = webPort;
  }

  /** Returns the URL that signs the WebView in. */
  public String getAppUrl() {
    return origin + "/#token=" + token;
  }

  /** Returns the text that tells a neighbour where to download the app. */
  public String describeDownload() throws IOException, JSONException {
    String address = sendRequest("GET", "/v1/status", null).getString("peer_address");
    String host = address.substring(address.indexOf('@') + 1, address.lastIndexOf(':'));
    boolean isMetered = sendRequest("GET", "/v1/network/mode", null).getBoolean("is_metered");
    if (isMetered || host.startsWith("127.")) return Text.SHARE_NEEDS_WIFI.format();
    return Text.SHARE_HINT.format("http://" + host + ":" + webPort + "/android");
  }

  JSONObject sendRequest(String method, String path, JSONObject body) throws IOException, JSONException {
    // The system's proxy must not see the token.
    HttpURLConnection connection = (HttpURLConnection) new URL(origin + path).openConnection(Proxy.NO_PROXY);
    try {
      connection.setRequestMethod(method);
      connection.setRequestProperty("Authorization", "Bearer " + token);
      connection.setConnectTimeout(TIMEOUT_MS);
      connection.setReadTimeout(TIMEOUT_MS + (path.contains("wait_ms=") ? MAX_WAIT_MS : 0));
      if (body != null) {
        connection.setDoOutput(true);
        connection.setRequestProperty("Content-Type", "application/json");
        Streams.writeText(body.toString(), connection.getOutputStream());
      }
      int status = connection.getResponseCode();
      if (status != 200) throw new StatusException(method + " " + path, status);
      return new JSONObject(Streams.readText(connection.getInputStream()));
    } finally {
      connection.disconnect();
    }
  }

  static final class StatusException extends IOException {
    private static final long serialVersionUID = 1;
    final int status;

    StatusException(String request, int status) {
      super(request + " returned status " + status);
      this.status = status;
    }
  }
}
