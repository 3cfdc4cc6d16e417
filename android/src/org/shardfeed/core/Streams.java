package org.shardfeed.core;

import java.io.*;

/** The stream functions that API 23 lacks. Each closes its streams. */
public final class Streams {
  public static void copyStream(InputStream input, OutputStream output) throws IOException {
    try (InputStream source = input; OutputStream destination = output) {
      byte[] buffer = new byte[65536];
      for (int count; (count = source.read(buffer)) >= 0; ) destination.write(buffer, 0, count);
    }
  }

  public static String readText(InputStream input) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    copyStream(input, output);
    return output.toString("UTF-8");
  }

  static void writeText(String text, OutputStream output) throws IOException {
    copyStream(new ByteArrayInputStream(text.getBytes("UTF-8")), output);
  }
}
