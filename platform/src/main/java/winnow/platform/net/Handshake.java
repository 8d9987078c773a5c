package winnow.platform.net;

import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Codec;
import winnow.model.codec.Encoder;
import winnow.model.codec.Tag;
import winnow.platform.security.Secret;

/**
 * Opens every connection. Each side shows that it has the cluster's key, by signing both sides'
 * fresh random numbers and its own part. The caller goes first, so a stranger learns nothing. On
 * success this handler leaves the pipeline and fires {@link Passed}; otherwise it throws.
 */
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
  /**
   * Covers only the handshake and the frames, and raising it rules out a rolling upgrade. Each
   * message names its own schema.
   */
  static final int VERSION = 4;

  private static final Codec<Step> STEPS = Codec.of(Step.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_BYTES = 32;

  /** The event that says that the peer is a member of the cluster. */
  record Passed() {}

  /** The peer is not one, or says that this node is not. */
  static final class Rejected extends RuntimeException {
    Rejected(String reason) {
      super(reason, null, false, false);
    }
  }

  /** These keep their form in all versions. */
  sealed interface Step {}

  @Tag(0)
  record Hello(int version, String clusterId, byte[] nonce) implements Step {}

  @Tag(1)
  record Challenge(byte[] nonce) implements Step {}

  @Tag(2)
  record Proof(byte[] signature) implements Step {}

  @Tag(3)
  record Farewell(String reason) implements Step {}

  private final Secret secret;
  private final boolean calling;
  private final byte[] ownNonce = new byte[NONCE_BYTES];
  private byte @Nullable [] peerNonce;

  Handshake(Secret secret, boolean calling) {
    this.secret = secret;
    this.calling = calling;
    RANDOM.nextBytes(ownNonce);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (calling) {
      send(context, new Hello(VERSION, secret.clusterId(), ownNonce));
    }
    context.fireChannelActive();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    byte[] known = peerNonce;
    switch (STEPS.decode(ByteBufUtil.getBytes(frame))) {
      case Hello hello when !calling && known == null -> greet(context, hello);
      case Challenge(byte[] nonce) when calling && known == null -> {
        peerNonce = nonce;
        send(context, new Proof(sign(secret.nodeKey(), true, ownNonce, nonce)));
      }
      case Proof(byte[] signature) when known != null -> verify(context, signature, known);
      case Farewell(String reason) when calling ->
          throw new Rejected(reason.replaceAll("\\p{Cntrl}", "?"));
      default -> throw new Rejected("the handshake's steps came out of order");
    }
  }

  private void greet(ChannelHandlerContext context, Hello hello) {
    if (hello.version != VERSION) {
      throw reject(
          context,
          "the caller speaks protocol version " + hello.version + ", and the node " + VERSION);
    }
    if (!hello.clusterId.equals(secret.clusterId())) {
      throw reject(context, "the two belong to different clusters");
    }
    peerNonce = hello.nonce;
    send(context, new Challenge(ownNonce));
  }

  private void verify(ChannelHandlerContext context, byte[] signature, byte[] theirs) {
    // During a rotation there are two keys. The callee answers with the one that the caller used.
    String key =
        secret.accepted().stream()
            .map(Secret.Keys::nodeKey)
            .filter(
                each -> MessageDigest.isEqual(signature, sign(each, !calling, theirs, ownNonce)))
            .findAny()
            .orElseThrow(() -> reject(context, Secret.MISMATCH));
    if (!calling) {
      send(context, new Proof(sign(key, false, ownNonce, theirs)));
    }
    context.pipeline().replace(this, null, new Frames(context.pipeline().get(Connection.class)));
    context.pipeline().fireUserEventTriggered(new Passed());
  }

  private static byte[] sign(String key, boolean byCaller, byte[] signersNonce, byte[] otherNonce) {
    return Hashing.hmacSha256(key.getBytes(StandardCharsets.UTF_8))
        .hashBytes(
            new Encoder().number(byCaller ? 1 : 0).bytes(signersNonce).bytes(otherNonce).toArray())
        .asBytes();
  }

  private static Rejected reject(ChannelHandlerContext context, String reason) {
    send(context, new Farewell(reason));
    return new Rejected(reason);
  }

  private static void send(ChannelHandlerContext context, Step step) {
    byte[] bytes = STEPS.encode(step);
    var _ =
        context.writeAndFlush(context.alloc().ioBuffer().writeInt(bytes.length).writeBytes(bytes));
  }
}
