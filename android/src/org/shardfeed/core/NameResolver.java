package org.shardfeed.core;

import java.io.*;
import java.net.*;
import java.util.concurrent.*;

/** Resolves names for the node, whose C library cannot reach Android's resolver. See docs/android.md. */
final class NameResolver implements Runnable, Closeable {
  private static final int MAX_NAME_BYTES = 253;
  private static final int MAX_CONCURRENT_QUERIES = 16;
  private static final int READ_TIMEOUT_MS = 5000;

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getByName("127.0.0.1"));
  private final ExecutorService workers =
      new ThreadPoolExecutor(0, MAX_CONCURRENT_QUERIES, 1, TimeUnit.SECONDS, new SynchronousQueue<Runnable>());

  NameResolver() throws IOException {
    new Thread(this, "resolver").start();
  }

  int getPort() {
    return listener.getLocalPort();
  }

  @Override public void run() {
    while (!listener.isClosed()) {
      try {
        final Socket socket = listener.accept();
        try {
          workers.execute(new Runnable() {
            @Override public void run() { answerQuery(socket); }
          });
        } catch (RejectedExecutionException error) {
          socket.close();
        }
      } catch (IOException error) {
        // The listener was closed, or one connection failed.
      }
    }
  }

  private static void answerQuery(Socket accepted) {
    try (Socket socket = accepted) {
      socket.setSoTimeout(READ_TIMEOUT_MS);
      StringBuilder name = new StringBuilder();
      for (int next; (next = socket.getInputStream().read()) != '\n'; name.append((char) next)) {
        if (next < 0 || name.length() == MAX_NAME_BYTES) return;
      }
      if (name.length() == 0) return;
      StringBuilder answer = new StringBuilder();
      for (InetAddress address : InetAddress.getAllByName(name.toString())) {
        answer.append(address.getHostAddress()).append('\n');
      }
      Streams.writeText(answer.toString(), socket.getOutputStream());
    } catch (IOException error) {
      // An empty answer means that the name has no address.
    }
  }

  @Override public void close() throws IOException {
    listener.close();
    workers.shutdown();
  }
}
