package winnow.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import winnow.cli.SharedCluster;
import winnow.testkit.Time;

@ExtendWith(SharedCluster.Resolver.class)
class WebPageTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  private final SharedCluster cluster;
  @AutoClose private Browser page;

  WebPageTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @BeforeEach
  void openThePage() {
    page = new Browser(cluster.file.gateways().getFirst());
  }

  @Test
  void showsNothingWithoutTheToken() {
    page.type("token", "wrong");

    page.awaitText("sign-in-error", "not one of this cluster's");
    assertThat(page.driver.getPageSource()).doesNotContain("store-1");
  }

  @Test
  void showsTheClusterAndDrawsPathsWithUsersTextAsText() {
    long folder = cluster.publish();
    long document = cluster.client.read(folder).getRefs(0);
    cluster.client.operator().addHold(MARKUP, Duration.ofMinutes(5));
    try {
      page.type("token", cluster.file.applicationToken());
      page.awaitText("nodes", "collector-3");
      page.awaitText("holds", MARKUP);
      page.awaitText("blockers", MARKUP);
      assertThat(page.driver.findElements(By.tagName("img"))).isEmpty();
    } finally {
      cluster.client.operator().releaseHold(MARKUP);
    }
    page.awaitText("summary", "is being kept");
    SharedCluster.await(
        "the commit rate is drawn",
        () ->
            (Long)
                    page.driver.executeScript(
                        "return document.querySelector('polyline').points.length")
                > 1);

    page.type("object", Long.toString(document));
    page.awaitText("explanation", "is reachable");
    assertThat(page.driver.findElements(By.cssSelector("#path li")))
        .map(WebElement::getText)
        .containsExactly("root", Long.toString(folder), Long.toString(document));

    cluster.detach(folder);
    page.driver.findElement(By.cssSelector("#path li:nth-child(2) button")).click();
    page.awaitText("explanation", "Object " + folder + " is detached");

    page.awaitText("explanation", "relink " + folder + " --under 0");

    cluster.client.operator().relink(folder, 0);
    page.awaitText("explanation", "is reachable");

    cluster.client.update(transaction -> transaction.unlink(folder, document));
    page.type("object", Keys.chord(Keys.CONTROL, "a") + document);
    page.awaitText("explanation", "Object " + document + " is detached");
    assertThat(page.driver.findElements(By.cssSelector("#path.cut li")))
        .map(WebElement::getText)
        .containsExactly(Long.toString(folder), Long.toString(document));

    String origins =
        "return performance.getEntriesByType('resource').map(entry => new URL(entry.name).origin)";
    assertThat(Set.<Object>copyOf((List<?>) page.driver.executeScript(origins)))
        .containsExactly(cluster.file.gateways().getFirst());
  }

  @Test
  void aTokenOfSpacesIsRefused() {
    page.type("token", "   ");

    page.awaitText("sign-in-error", "without spaces");
    assertThat(page.driver.findElement(By.id("cluster")).isDisplayed()).isFalse();
  }

  @Test
  void aLateRefusalOfAWrongTokenLeavesTheRightOne() {
    page.whenFetched(
        "if (reply.status === 401) await new Promise(resume => window.deliver = resume);");
    page.type("token", "wrong");
    page.awaitScript("return !!window.deliver");

    page.type("token", cluster.file.applicationToken());
    page.driver.executeScript("window.deliver()");

    page.awaitText("nodes", "store-1");
  }

  @Test
  void anOutageIsSaidInWordsAndLeavesAGapInTheCharts() {
    signIn();
    page.awaitScript("return document.querySelector('polyline')?.points.length > 1");

    page.whenFetched("if (window.cut) throw new TypeError('Failed to fetch');");
    page.driver.executeScript("window.cut = true");
    page.awaitText("blockers", "cannot be reached");
    assertThat(page.textOf("charts")).contains("now not known").doesNotContainPattern("now \\d");
    Time.sleep(Duration.ofSeconds(4));
    page.driver.executeScript("window.cut = false");

    page.awaitScript(
        "return document.querySelector('svg').querySelectorAll('polyline').length > 1");
    page.awaitText("charts", "erasure");
  }

  @Test
  void aGatewayThatFallsSilentIsNotShownAsWell() {
    signIn();

    page.whenFetched("await new Promise(() => {});");

    page.awaitText("summary", "figures below are");
    String first = page.textOf("summary");
    assertThat(first).matches("No status: the figures below are \\d+ s old.");
    SharedCluster.await("the age grows", () -> !page.textOf("summary").equals(first));
    assertThat(page.textOf("summary")).endsWith(" old.");
  }

  @Test
  void aPageThatIsOpenedDuringAnOutageIsNotBlank() {
    signIn();

    page.driver.executeCdpCommand(
        "Page.addScriptToEvaluateOnNewDocument",
        Map.of("source", "window.fetch = () => new Promise(() => {});"));
    page.driver.navigate().refresh();

    page.awaitText("summary", "No status yet.");
  }

  @Test
  void signingOutLeavesNothingOfTheClusterEvenIfAnAnswerComesLate() {
    page.type("token", cluster.file.token());
    page.awaitText("nodes", "store-1");
    page.whenFetched(
        "if (url.endsWith('status')) await new Promise(resume => window.deliver = resume);");
    page.awaitScript("return !!window.deliver");

    page.click("#sign-out");
    page.driver.executeAsyncScript("window.deliver(); setTimeout(arguments[0], 1500)");

    assertThat(page.driver.executeScript("return sessionStorage.length")).isEqualTo(0L);
    assertThat(page.driver.getPageSource()).doesNotContain("store-1", "<td");
    assertThat(page.driver.findElement(By.id("token")).isDisplayed()).isTrue();
  }

  @Test
  void aLongPathIsFoldedUntilItIsAskedFor() {
    long end =
        cluster
            .client
            .transact(
                transaction -> {
                  long last = transaction.create(List.of(), ByteString.EMPTY);
                  long head = last;
                  for (int i = 1; i < 40; i++) {
                    head = transaction.create(List.of(head), ByteString.EMPTY);
                  }
                  transaction.link(0, head);
                  return last;
                })
            .value();
    signIn();

    page.type("object", Long.toString(end));
    page.awaitText("path", "35 more");
    assertThat(page.textsOf("#path li")).hasSize(7).startsWith("root").endsWith(Long.toString(end));

    page.click("[name=unfold]");
    page.awaitScript("return document.querySelectorAll('#path li').length === 41");
  }

  @Test
  void manyBlockersAreFolded() {
    page.whenStatusArrives("status.blockers = Array.from({length: 130}, (_, i) => 'sweep ' + i);");
    signIn();

    assertThat(page.textsOf("#blockers li")).hasSize(5).endsWith("Show 126 more");
    page.click("[name=blockers]");
    page.awaitText("blockers", "sweep 129");
  }

  @Test
  void eachNodeHasItsOwnVersion() {
    page.whenStatusArrives(
        "status.nodes.forEach(it => it.version = it.name === 'store-2' ? '9.1' : '9.0');");
    signIn();

    assertThat(page.textsOf("#nodes tr"))
        .filteredOn(row -> row.endsWith("9.1"))
        .singleElement()
        .asString()
        .startsWith("store-2");
  }

  @Test
  void theColourFollowsTheVerdict() {
    page.whenStatusArrives(
        "Object.assign(status, {summary: 'It is at risk.', promiseKept: true, blockers: []});");
    page.type("token", cluster.file.applicationToken());
    page.awaitText("summary", "It is at risk.");

    assertThat(page.driver.findElement(By.id("verdict")).getDomAttribute("class"))
        .contains("at-risk");
  }

  @Test
  void diskUseDoesNotFallWhenANodeStopsReporting() {
    page.whenStatusArrives(
        """
        status.nodes = status.nodes.slice(0, 2);
        status.nodes.forEach(node => node.counters = {disk_used_bytes: '1048576'});
        if (window.silent) Object.assign(status.nodes[0], {up: false, counters: {}, freeBytes: '0'});
        """);
    page.type("token", cluster.file.applicationToken());
    page.awaitText("charts", "now 2.0 MiB");

    page.driver.executeScript("window.silent = true");
    page.awaitText("nodes", "down");

    assertThat(page.textOf("charts")).contains("now 2.0 MiB; uncertain, as 1 of them");
    assertThat(page.textOf("nodes")).doesNotContain(" 0 B");
  }

  @Test
  void theDiskTotalSaysThatItLacksANodeWhichWasAlreadyDown() {
    page.whenStatusArrives(
        """
        status.nodes = status.nodes.slice(0, 2);
        status.nodes[0].counters = {disk_used_bytes: '1048576'};
        Object.assign(status.nodes[1], {up: false, counters: {}});
        """);
    page.type("token", cluster.file.applicationToken());

    page.awaitText("charts", "now 1.0 MiB; uncertain, as 1 of them");
  }

  @Test
  void anAnswerStaysSelectedIsAskedForAgainAndGoesWithItsToken() {
    signIn();
    page.whenFetched(
        """
        if (url.endsWith('explain')) {
          window.asked = (window.asked ?? 0) + 1;
          return Response.json({fate: 'RECLAIMED', summary: 'It went.', path: []});
        }
        """);
    page.type("object", "7");
    page.awaitText("explanation", "It went.");
    page.driver.executeScript(
        "getSelection().selectAllChildren(document.getElementById('story')); window.asked = 0");

    page.awaitScript("return window.asked > 1");
    assertThat(page.driver.executeScript("return getSelection().toString()")).isEqualTo("It went.");

    page.driver.executeScript("sessionStorage.setItem('token', 'of-another-database')");
    page.awaitText("sign-in-error", "not one of this cluster's");
    signIn();
    assertThat(page.textOf("explanation")).isEmpty();
  }

  private void signIn() {
    page.type("token", cluster.file.applicationToken());
    page.awaitText("nodes", "store-1");
  }
}
