package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import winnow.testkit.Time;

@ExtendWith(SharedCluster.Resolver.class)
class WebPageTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  private final SharedCluster cluster;
  private ChromeDriver browser;

  WebPageTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @BeforeEach
  void openThePage() {
    Optional<Path> chromium = SharedCluster.onPath("chromium");
    Optional<Path> driver = SharedCluster.onPath("chromedriver");
    SharedCluster.needs(chromium.isPresent() && driver.isPresent(), "chromium and chromium-driver");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium.orElseThrow().toFile())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    var service =
        new ChromeDriverService.Builder().usingDriverExecutable(driver.orElseThrow().toFile());
    browser = new ChromeDriver(service.build(), options);
    browser.get(cluster.file.gateways().getFirst());
  }

  @AfterEach
  void quit() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void showsNothingWithoutTheToken() {
    type("token", "wrong");

    awaitText("sign-in-error", "not one of this cluster's");
    assertThat(browser.getPageSource()).doesNotContain("store-1");
  }

  @Test
  void showsTheClusterAndDrawsPathsWithUsersTextAsText() {
    long folder = cluster.publish();
    long document = cluster.client.read(folder).getRefs(0);
    cluster.client.operator().addHold(MARKUP, Duration.ofMinutes(5));
    try {
      type("token", cluster.file.applicationToken());
      awaitText("nodes", "collector-3");
      awaitText("holds", MARKUP);
      awaitText("blockers", MARKUP);
      assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    } finally {
      cluster.client.operator().releaseHold(MARKUP);
    }
    awaitText("summary", "is being kept");
    SharedCluster.await(
        "the commit rate is drawn",
        () ->
            (Long) browser.executeScript("return document.querySelector('polyline').points.length")
                > 1);

    type("object", Long.toString(document));
    awaitText("explanation", "is reachable");
    assertThat(browser.findElements(By.cssSelector("#path li")))
        .map(WebElement::getText)
        .containsExactly("root", Long.toString(folder), Long.toString(document));

    cluster.detach(folder);
    browser.findElement(By.cssSelector("#path li:nth-child(2) button")).click();
    awaitText("explanation", "Object " + folder + " is detached");

    awaitText("explanation", "relink " + folder + " --under 0");

    cluster.client.operator().relink(folder, 0);
    awaitText("explanation", "is reachable");

    cluster.client.update(transaction -> transaction.unlink(folder, document));
    type("object", Keys.chord(Keys.CONTROL, "a") + document);
    awaitText("explanation", "Object " + document + " is detached");
    assertThat(browser.findElements(By.cssSelector("#path.cut li")))
        .map(WebElement::getText)
        .containsExactly(Long.toString(folder), Long.toString(document));

    String origins =
        "return performance.getEntriesByType('resource').map(entry => new URL(entry.name).origin)";
    assertThat(Set.<Object>copyOf((List<?>) browser.executeScript(origins)))
        .containsExactly(cluster.file.gateways().getFirst());
  }

  @Test
  void aTokenOfSpacesIsRefused() {
    type("token", "   ");

    awaitText("sign-in-error", "without spaces");
    assertThat(browser.findElement(By.id("cluster")).isDisplayed()).isFalse();
  }

  @Test
  void aLateRefusalOfAWrongTokenLeavesTheRightOne() {
    whenFetched("if (reply.status === 401) await new Promise(resume => window.deliver = resume);");
    type("token", "wrong");
    awaitScript("return !!window.deliver");

    type("token", cluster.file.applicationToken());
    browser.executeScript("window.deliver()");

    awaitText("nodes", "store-1");
  }

  @Test
  void anOutageIsSaidInWordsAndLeavesAGapInTheCharts() {
    signIn();
    awaitScript("return document.querySelector('polyline')?.points.length > 1");

    whenFetched("if (window.cut) throw new TypeError('Failed to fetch');");
    browser.executeScript("window.cut = true");
    awaitText("blockers", "cannot be reached");
    assertThat(textOf("charts")).contains("now not known").doesNotContainPattern("now \\d");
    Time.sleep(Duration.ofSeconds(4));
    browser.executeScript("window.cut = false");

    awaitScript("return document.querySelector('svg').querySelectorAll('polyline').length > 1");
    awaitText("charts", "erasure");
  }

  @Test
  void aGatewayThatFallsSilentIsNotShownAsWell() {
    signIn();

    whenFetched("await new Promise(() => {});");

    awaitText("summary", "figures below are old");
  }

  @Test
  void theColourFollowsTheVerdict() {
    whenStatusArrives(
        "Object.assign(status, {summary: 'It is at risk.', promiseKept: true, blockers: []});");
    type("token", cluster.file.applicationToken());
    awaitText("summary", "It is at risk.");

    assertThat(browser.findElement(By.id("verdict")).getDomAttribute("class")).contains("at-risk");
  }

  @Test
  void diskUseDoesNotFallWhenANodeStopsReporting() {
    whenStatusArrives(
        """
        status.nodes = status.nodes.slice(0, 2);
        status.nodes.forEach(node => node.counters = {disk_used_bytes: '1048576'});
        if (window.silent) Object.assign(status.nodes[0], {up: false, counters: {}, freeBytes: '0'});
        """);
    type("token", cluster.file.applicationToken());
    awaitText("charts", "now 2.0 MiB");

    browser.executeScript("window.silent = true");
    awaitText("nodes", "down");

    assertThat(textOf("charts")).contains("now 2.0 MiB; uncertain, as 1 of them");
    assertThat(textOf("nodes")).doesNotContain(" 0 B");
  }

  @Test
  void theDiskTotalSaysThatItLacksANodeWhichWasAlreadyDown() {
    whenStatusArrives(
        """
        status.nodes = status.nodes.slice(0, 2);
        status.nodes[0].counters = {disk_used_bytes: '1048576'};
        Object.assign(status.nodes[1], {up: false, counters: {}});
        """);
    type("token", cluster.file.applicationToken());

    awaitText("charts", "now 1.0 MiB; uncertain, as 1 of them");
  }

  @Test
  void anAnswerStaysSelectedIsAskedForAgainAndGoesWithItsToken() {
    signIn();
    whenFetched(
        """
        if (url.endsWith('explain')) {
          window.asked = (window.asked ?? 0) + 1;
          return Response.json({fate: 'RECLAIMED', summary: 'It went.', path: []});
        }
        """);
    type("object", "7");
    awaitText("explanation", "It went.");
    browser.executeScript(
        "getSelection().selectAllChildren(document.getElementById('story')); window.asked = 0");

    awaitScript("return window.asked > 1");
    assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo("It went.");

    browser.executeScript("sessionStorage.setItem('token', 'of-another-database')");
    awaitText("sign-in-error", "not one of this cluster's");
    signIn();
    assertThat(textOf("explanation")).isEmpty();
  }

  private void signIn() {
    type("token", cluster.file.applicationToken());
    awaitText("nodes", "store-1");
  }

  /** Runs the script on each {@code reply} to a {@code url}, before the page gets it. */
  private void whenFetched(String script) {
    browser.executeScript(
        """
        const real = window.fetch;
        window.fetch = async (url, options) => {
          const reply = await real(url, options);
          %s
          return reply;
        };
        """
            .formatted(script));
  }

  private void whenStatusArrives(String script) {
    whenFetched(
        "if (reply.ok) { const status = await reply.json(); %s return Response.json(status); }"
            .formatted(script));
  }

  private void awaitScript(String script) {
    SharedCluster.await(script, () -> Boolean.TRUE.equals(browser.executeScript(script)));
  }

  private String textOf(String id) {
    return browser.findElement(By.id(id)).getText();
  }

  private void type(String id, String text) {
    WebElement field = browser.findElement(By.id(id));
    SharedCluster.await(id + " shows", field::isDisplayed);
    field.sendKeys(text, Keys.ENTER);
  }

  private void awaitText(String id, String text) {
    SharedCluster.await(id + " says " + text, () -> textOf(id).contains(text));
  }
}
