package dev.fencecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.commonmark.ext.heading.anchor.HeadingAnchorExtension;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DocumentationLinkTest {
  private static final Path PROJECT_DIRECTORY = Path.of("..");
  private static final Pattern LINK_PATTERN = Pattern.compile("<(?:a href|img src)=\"([^\"]*)\"");
  private static final Parser PARSER = Parser.builder().build();
  private static final HtmlRenderer RENDERER =
      HtmlRenderer.builder().extensions(List.of(HeadingAnchorExtension.create())).build();

  @ParameterizedTest
  @MethodSource("listPages")
  void hasNoBrokenRelativeLinkOrAnchor(Path page) throws IOException {
    assertThat(findBrokenLinks(page)).as("broken links of page=%s", page).isEmpty();
  }

  @Test
  void findsMissingFilesAndAnchors(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("other.md"), "## `SET` and a user's `DEL`");
    Path page =
        Files.writeString(
            directory.resolve("page.md"),
            """
            # Title

            [a](other.md) [b](other.md#set-and-a-users-del) [c](#title) [d](https://example.com/d)
            [e](missing.md) [f](other.md#title) [g](#comment) ![h](missing.png)

            ```sh
            # comment
            [i](code.md)
            ```
            """);

    assertThat(findBrokenLinks(page))
        .containsExactly("missing.md", "other.md#title", "#comment", "missing.png");
  }

  static Stream<Path> listPages() throws IOException {
    var files = new ArrayList<Path>();
    for (String name :
        List.of("README.md", "CHANGELOG.md", "docs", "examples", "journal", "model")) {
      try (Stream<Path> paths = Files.walk(PROJECT_DIRECTORY.resolve(name))) {
        paths.forEach(files::add);
      }
    }
    return files.stream().filter(file -> file.toString().endsWith(".md"));
  }

  private static List<String> findBrokenLinks(Path page) throws IOException {
    var brokenLinks = new ArrayList<String>();
    var matcher = LINK_PATTERN.matcher(renderHtml(page));
    while (matcher.find()) {
      URI link = URI.create(matcher.group(1));
      if (!link.isAbsolute() && !hasTarget(page, link)) {
        brokenLinks.add(link.toString());
      }
    }
    return brokenLinks;
  }

  private static boolean hasTarget(Path page, URI link) throws IOException {
    Path target = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath());
    return Files.exists(target)
        && (link.getFragment() == null
            || renderHtml(target).contains(" id=\"" + link.getFragment() + "\""));
  }

  private static String renderHtml(Path page) throws IOException {
    return RENDERER.render(PARSER.parse(Files.readString(page)));
  }
}
