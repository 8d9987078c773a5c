package winnow.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.auth.AuthToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import winnow.v1.CommitRequest;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/** Reads and commits as HTTP/1.1 and JSON, the way a client without the Java library would. */
final class JsonCalls {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final WebClient http;

  JsonCalls(String gateway, String token) {
    if (!gateway.startsWith("http:")) {
      throw new IllegalArgumentException(
          "this scenario needs gateways without TLS, not " + gateway);
    }
    http =
        WebClient.builder(gateway.replaceFirst("http", "h1c"))
            .auth(AuthToken.ofOAuth2(token))
            .maxResponseLength(0)
            .responseTimeout(Duration.ofMinutes(1))
            .build();
  }

  List<StoredObject> read(long[] ids) {
    ObjectNode request = JSON.createObjectNode();
    Arrays.stream(ids).mapToObj(Long::toString).forEach(request.putArray("ids")::add);
    var objects = new ArrayList<StoredObject>();
    for (JsonNode json : post("/v1/read", request).path("objects")) {
      var object =
          StoredObject.newBuilder()
              .setId(json.path("id").asLong())
              .setState(StoredObject.State.valueOf(json.path("state").asText()))
              .setVersion(json.path("version").asLong())
              .setData(ByteString.copyFrom(Base64.getDecoder().decode(json.path("data").asText())));
      json.path("refs").forEach(ref -> object.addRefs(ref.asLong()));
      objects.add(object.build());
    }
    return objects;
  }

  long commit(CommitRequest commit) {
    ObjectNode request = JSON.createObjectNode().put("requestId", UUID.randomUUID().toString());
    for (Write write : commit.getWritesList()) {
      ObjectNode json =
          request
              .withArrayProperty("writes")
              .addObject()
              .put("id", Long.toString(write.getId()))
              .put("version", Long.toString(write.getVersion()))
              .put("data", write.getData().toByteArray());
      write.getRefsList().stream().map(String::valueOf).forEach(json.putArray("refs")::add);
    }
    return post("/v1/commit", request).path("tid").asLong();
  }

  private JsonNode post(String path, JsonNode request) {
    try {
      AggregatedHttpResponse reply =
          http.blocking()
              .prepare()
              .post(path)
              .content(MediaType.JSON, JSON.writeValueAsBytes(request))
              .execute();
      if (!reply.status().isSuccess()) {
        throw new IllegalStateException(path + " failed: " + reply.contentUtf8());
      }
      return JSON.readTree(reply.content().array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
