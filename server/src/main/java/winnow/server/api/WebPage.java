package winnow.server.api;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.file.HttpFile;
import java.util.List;
import winnow.server.api.clients.OtherRequests;

/** The status page. Its files hold no data and need no token; the calls that it makes do. */
final class WebPage {
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private WebPage() {}

  static void serveOn(ServerBuilder server, OtherRequests requests) {
    server.route().get("/").build(requests.bounding(file("index.html")));
    for (String name :
        List.of(
            "page.css",
            "page.js",
            "api.js",
            "actions.js",
            "relink.js",
            "charts.js",
            "dialog.js",
            "explain.js",
            "reclaiming.js",
            "text.js",
            "trash.js",
            "verdict.js")) {
      server.route().get("/page/" + name).build(requests.bounding(file(name)));
    }
  }

  private static HttpService file(String name) {
    return HttpFile.builder(WebPage.class.getClassLoader(), "winnow/page/" + name)
        .setHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY)
        .setHeader(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff")
        .setHeader(HttpHeaderNames.CACHE_CONTROL, "no-cache")
        .build()
        .asService();
  }
}
