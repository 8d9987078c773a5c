package winnow.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.openqa.selenium.By;
import org.openqa.selenium.ElementNotInteractableException;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import winnow.cli.SharedCluster;
import winnow.testkit.Time;

/** The status page in a headless Chromium. */
final class Browser implements AutoCloseable {
  final ChromeDriver driver;

  Browser(String url) {
    this(url, Map.of());
  }

  Browser(String url, Map<String, String> environment) {
    driver = start(URI.create(url).getHost(), environment);
    resize(1280, 1000);
    driver.get(url);
  }

  private static ChromeDriver start(String host, Map<String, String> environment) {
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
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE " + host);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    var service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(driver.orElseThrow().toFile())
            .withEnvironment(environment);
    return new ChromeDriver(service.build(), options);
  }

  /** Runs the script on each {@code reply} to a {@code url}, before the page gets it. */
  void whenFetched(String script) {
    aroundFetch("", script);
  }

  /** Runs the script before each request to a {@code url} is sent. */
  void beforeFetch(String script) {
    aroundFetch(script, "");
  }

  private void aroundFetch(String before, String after) {
    driver.executeScript(
        """
        const real = window.fetch;
        window.fetch = async (url, options) => {
          %s
          const reply = await real(url, options);
          %s
          return reply;
        };
        """
            .formatted(before, after));
  }

  void whenStatusArrives(String script) {
    whenFetched(
        "if (reply.ok && url.endsWith('status')) { const status = await reply.json(); %s return Response.json(status); }"
            .formatted(script));
  }

  void awaitScript(String script) {
    SharedCluster.await(script, () -> Boolean.TRUE.equals(driver.executeScript(script)));
  }

  String textOf(String id) {
    return driver.findElement(By.id(id)).getText();
  }

  void type(String id, String text) {
    WebElement field = driver.findElement(By.id(id));
    SharedCluster.await(id + " shows", field::isDisplayed);
    field.sendKeys(text, Keys.ENTER);
  }

  void awaitText(String id, String text) {
    Time.await(
        Duration.ofMinutes(2),
        () -> id + " lacks '" + text + "' in: " + textOf(id),
        () -> textOf(id).contains(text));
  }

  /** Waits until it can be clicked, since rows come and move. */
  void click(String selector) {
    SharedCluster.await(
        selector + " is clicked",
        () -> {
          try {
            driver.findElement(By.cssSelector(selector)).click();
            return true;
          } catch (NoSuchElementException
              | StaleElementReferenceException
              | ElementNotInteractableException _) {
            return false;
          }
        });
  }

  /** Gives the element the second click of a double click. */
  void endDoubleClickOn(String id) {
    String middle =
        "const box = document.getElementById(arguments[0]).getBoundingClientRect(); return [box.x + box.width / 2, box.y + box.height / 2]";
    List<?> at = (List<?>) driver.executeScript(middle, id);
    for (String type : List.of("mousePressed", "mouseReleased")) {
      driver.executeCdpCommand(
          "Input.dispatchMouseEvent",
          Map.of("type", type, "x", at.get(0), "y", at.get(1), "button", "left", "clickCount", 2));
    }
  }

  List<String> textsOf(String selector) {
    String script = "return [...document.querySelectorAll(arguments[0])].map(it => it.textContent)";
    return ((List<?>) driver.executeScript(script, selector))
        .stream().map(text -> text.toString().replace('\u00a0', ' ')).toList();
  }

  void resize(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", width < 500));
  }

  /** Nothing scrolls sideways, and no number, with its unit, lies on two lines. */
  void assertFits() {
    String script =
        """
        const faults = [...document.querySelectorAll('html, .card')]
          .filter(box => box.scrollWidth > box.clientWidth).map(box => 'too wide: ' + box.innerText);
        const texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
        while (texts.nextNode()) {
          for (const number of texts.currentNode.data.matchAll(/\\d[\\d,.]*(\\s(.iB|B|ms|s|min|h)\\b)?/g)) {
            const range = new Range();
            range.setStart(texts.currentNode, number.index);
            range.setEnd(texts.currentNode, number.index + number[0].length);
            if (new Set([...range.getClientRects()].map(it => it.top)).size > 1) faults.push(number[0]);
          }
        }
        return faults;
        """;
    assertThat((List<?>) driver.executeScript(script)).isEmpty();
  }

  /** Leaves a picture in cli/target/screenshots, for a person to look at. */
  void photograph(String name) throws IOException {
    Path folder = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
