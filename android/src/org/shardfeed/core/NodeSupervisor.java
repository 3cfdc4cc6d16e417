package org.shardfeed.core;

import java.io.*;
import java.net.ServerSocket;
import java.util.*;
import org.json.*;

/** Runs the node as a child process, restarts it when it ends, and connects it to the phone. */
public final class NodeSupervisor implements Runnable {
  private static final long MIN_RESTART_DELAY_MS = 1000;
  private static final long MAX_RESTART_DELAY_MS = 60_000;
  private static final long RETRY_DELAY_MS = 1000;
  private static final long START_POLL_INTERVAL_MS = 100;
  private static final int WEB_PORT = 7657;

  /** How the first start gets its account. */
  public enum Account { NEW, LINK, RECOVER }

  /** Called on the supervisor's threads. */
  public interface Listener {
    void onReady(NodeClient client);

    /** {@code message} is the node's last line of output. */
    void onExit(String message);

    void onLog(String line);
  }

  private final List<String> launcher;
  private final File directory;
  private final File packageFile;
  private final Listener listener;
  private final AlertFeed feed;
  private Account account = Account.NEW;
  private String accountSecret;
  private HostState state;
  private Process process;
  private boolean isStopped;
  private volatile String lastLine;

  /** {@code launcher} is the command that starts the node. {@code directory} must be private and not backed up. */
  public NodeSupervisor(List<String> launcher, File directory, File packageFile, HostState state,
      AlertFeed.Notifier notifier, Listener listener) {
    this.launcher = launcher;
    this.directory = directory;
    this.packageFile = packageFile;
    this.listener = listener;
    feed = new AlertFeed(notifier, new File(directory, "alert-cursor"));
    setState(state);
  }

  /** Whether a node has started in {@code directory} before. Otherwise the user must choose an account. */
  public static boolean hasAccount(File directory) {
    return new File(directory, "has-account").exists();
  }

  /** Call it before {@link #run}. {@code secret} is the link code or the recovery phrase. */
  public void setAccount(Account account, String secret) {
    this.account = account;
    accountSecret = secret;
  }

  public synchronized void setState(HostState state) {
    this.state = state;
    feed.isAppVisible = state.isAppVisible;
    notifyAll();
  }

  /** Makes the node shut down cleanly, and then {@link #run} return. */
  public synchronized void stopNode() {
    isStopped = true;
    notifyAll();
    try {
      if (process != null) process.getOutputStream().close();
    } catch (IOException error) {
      process.destroy();
    }
  }

  static long computeRestartDelay(long previousDelayMs, long uptimeMs) {
    if (uptimeMs >= MAX_RESTART_DELAY_MS) return MIN_RESTART_DELAY_MS;
    return Math.max(MIN_RESTART_DELAY_MS, Math.min(2 * previousDelayMs, MAX_RESTART_DELAY_MS));
  }

  /** Returns after {@link #stopNode}, or if the first start fails, for example on a wrong link code. */
  @Override public void run() {
    for (long delayMs = 0; ; ) {
      long startedAtNs = System.nanoTime();
      lastLine = "";
      try (NameResolver resolver = new NameResolver()) {
        runProcess(resolver.getPort());
      } catch (IOException | InterruptedException error) {
        lastLine = error.toString();
      }
      new File(directory, "recovery-phrase").delete();
      listener.onExit(lastLine);
      delayMs = computeRestartDelay(delayMs, (System.nanoTime() - startedAtNs) / 1_000_000);
      if (!hasAccount(directory) || !waitUnlessStopped(delayMs)) return;
    }
  }

  private synchronized boolean waitUnlessStopped(long timeoutMs) {
    try {
      if (!isStopped) wait(timeoutMs);
      return !isStopped;
    } catch (InterruptedException error) {
      return false;
    }
  }

  private void runProcess(int resolverPort) throws IOException, InterruptedException {
    File dataDirectory = new File(directory, "node");
    File endpointFile = new File(dataDirectory, "api.json");
    File temporaryDirectory = new File(directory, "tmp");
    temporaryDirectory.mkdirs();
    endpointFile.delete();
    // Another app can take the API's port while the node is down, and so get the WebView's token.
    new File(dataDirectory, "api-token").delete();
    int webPort = selectWebPort();
    List<String> command = new ArrayList<>(launcher);
    Collections.addAll(command, "run", "--data-dir", dataDirectory.getPath(), "--exit-on-stdin-close",
        "--resolver", "127.0.0.1:" + resolverPort, "--web-listen", "0.0.0.0:" + webPort,
        "--android-apk", packageFile.getPath());
    if (!hasAccount(directory)) addAccountArguments(command);
    final Process child;
    synchronized (this) {
      if (isStopped) return;
      if (!state.isServing()) command.add("--metered");
      ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
      builder.environment().put("TMPDIR", temporaryDirectory.getPath());
      process = child = builder.start();
    }
    Thread logger = new Thread("node log") {
      @Override public void run() {
        try (Scanner log = new Scanner(child.getInputStream(), "UTF-8")) {
          while (log.hasNextLine()) listener.onLog(lastLine = log.nextLine());
        }
      }
    };
    logger.start();
    try {
      NodeClient client = null;
      while (client == null && logger.isAlive()) {
        logger.join(START_POLL_INTERVAL_MS);
        client = readEndpoint(endpointFile, webPort);
      }
      if (client != null) {
        new File(directory, "has-account").createNewFile();
        new File(directory, "recovery-phrase").delete();
        startWorkers(client, child);
        listener.onReady(client);
      }
      logger.join();
    } finally {
      child.destroy();
      child.waitFor();
      synchronized (this) {
        process = null;
        notifyAll();
      }
    }
  }

  private void addAccountArguments(List<String> command) throws IOException {
    if (account == Account.LINK) command.add("--link=" + accountSecret);
    if (account == Account.RECOVER) {
      File file = new File(directory, "recovery-phrase");
      Streams.writeText(accountSecret, new FileOutputStream(file));
      command.add("--recover-file=" + file);
    }
  }

  private static int selectWebPort() throws IOException {
    try (ServerSocket socket = new ServerSocket(WEB_PORT)) {
      return socket.getLocalPort();
    } catch (IOException error) {
      try (ServerSocket socket = new ServerSocket(0)) {
        return socket.getLocalPort();
      }
    }
  }

  private static NodeClient readEndpoint(File file, int webPort) {
    try {
      return new NodeClient(new JSONObject(Streams.readText(new FileInputStream(file))), webPort);
    } catch (IOException | JSONException error) {
      return null;
    }
  }

  private void startWorkers(final NodeClient client, final Process child) {
    new Worker(child) {
      @Override void runStep() throws Exception { feed.pollChanges(client); }
    }.start();
    new Worker(child) {
      private HostState reported;

      @Override void runStep() throws Exception {
        HostState current;
        synchronized (NodeSupervisor.this) {
          while (state == reported && process == child) NodeSupervisor.this.wait();
          if (process != child) return;
          current = state;
        }
        current.reportChanges(client, reported);
        reported = current;
      }
    }.start();
  }

  /** Repeats a step, also after a failure, for as long as {@code child} runs. */
  private abstract class Worker extends Thread {
    private final Process child;

    Worker(Process child) {
      this.child = child;
    }

    abstract void runStep() throws Exception;

    @Override public void run() {
      while (isRunning(child)) {
        try {
          runStep();
        } catch (Exception error) {
          listener.onLog("a request to the node failed: " + error);
          if (!waitUnlessStopped(RETRY_DELAY_MS)) return;
        }
      }
    }
  }

  private synchronized boolean isRunning(Process child) {
    return process == child && !isStopped;
  }
}
