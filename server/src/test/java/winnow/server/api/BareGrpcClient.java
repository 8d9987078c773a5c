package winnow.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.Message;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import winnow.server.api.encoding.GrpcEncoding;
import winnow.v1.WinnowGrpc;

/** Speaks gRPC on a socket that it reads only when told to. A real client always reads. */
final class BareGrpcClient {
  private static final int WINDOW_BYTES = 1 << 30;

  private final Socket socket;
  private int nextStream = 1;

  BareGrpcClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    ByteBuffer window = ByteBuffer.allocate(6).putChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE);
    send(Http2FrameTypes.SETTINGS, 0, 0, window.putInt(WINDOW_BYTES).array());
    send(Http2FrameTypes.WINDOW_UPDATE, 0, 0, ByteBuffer.allocate(4).putInt(WINDOW_BYTES).array());
  }

  /** Returns the call's stream. */
  int call(String method, Message request) throws IOException {
    ByteArrayOutputStream headers = new ByteArrayOutputStream();
    for (List<String> header :
        List.of(
            List.of(":method", "POST"),
            List.of(":scheme", "http"),
            List.of(":path", "/" + WinnowGrpc.SERVICE_NAME + "/" + method),
            List.of(":authority", "x"),
            List.of("content-type", GrpcEncoding.CONTENT_TYPE),
            List.of("authorization", "Bearer " + TestGateway.APPLICATION))) {
      headers.write(0); // A name and a value follow, each after its length.
      for (String text : header) {
        headers.write(text.length());
        headers.writeBytes(text.getBytes(US_ASCII));
      }
    }
    int stream = nextStream;
    nextStream += 2;
    send(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, stream, headers.toByteArray());
    send(Http2FrameTypes.DATA, Http2Flags.END_STREAM, stream, GrpcEncoding.frame(request));
    return stream;
  }

  void cancel(int stream) throws IOException {
    byte[] code = ByteBuffer.allocate(4).putInt((int) Http2Error.CANCEL.code()).array();
    send(Http2FrameTypes.RST_STREAM, 0, stream, code);
  }

  void awaitFirstData() throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    for (int head = in.readInt(); (byte) head != Http2FrameTypes.DATA; head = in.readInt()) {
      in.skipNBytes(5 + (head >>> 8));
    }
  }

  private void send(byte type, int flags, int stream, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(Http2CodecUtil.FRAME_HEADER_LENGTH + payload.length);
    frame.putInt(payload.length << 8 | type).put((byte) flags).putInt(stream).put(payload);
    socket.getOutputStream().write(frame.array());
  }
}
