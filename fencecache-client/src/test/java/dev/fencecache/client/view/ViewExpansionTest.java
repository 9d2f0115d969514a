package dev.fencecache.client.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.UncheckedAnswers;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.ViewTemplate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewExpansionTest {
  private static final int RECORDED_ABSENCE =
      ViewTemplate.REFERS_TO_LISTING | ViewTemplate.TARGETS_RECORD_ABSENCE;

  private final VersionedSource source = new VersionedSource();

  @Test
  void readsEachKeyOnceInOneBatchPerLevel() {
    source.putRow("seller", "\"é\"");
    source.putRow("page1", "{1:<seller>,2:<seller>}");
    source.putRow("page2", "{3:<seller>,4:<missing>}");
    long version = source.putRow("top", "[<page1>,<page2>]");
    source.putRow("plain", "text");

    List<ViewOutcome> outcomes =
        expandKeys(ReadRequirement.DEFAULT, "top", "plain", "missing", "top");

    assertThat(getText(outcomes.get(0))).isEqualTo("[{1:\"é\",2:\"é\"},{3:\"é\",4:null}]");
    assertThat(outcomes.get(0).view().getAnswer().version()).isEqualTo(version);
    assertThat(getText(outcomes.get(1))).isEqualTo("text");
    assertThat(outcomes.get(2).view().getAnswer().value()).isNull();
    assertThat(getText(outcomes.get(3))).isEqualTo(getText(outcomes.get(0)));
    assertThat(source.batches).hasSize(3).endsWith("[page1, page2]", "[seller]");
  }

  @Test
  void appliesRequirementToEveryPart() {
    source.putRow("page", "{<seller>}");
    source.putRow("top", "[<page>]");
    var requirement = new ReadRequirement(7, /* primaryOnly= */ true, 9, new LogPosition(1, 1));

    expandKeys(requirement, "top");

    assertThat(source.requirements).hasSize(3).containsOnly(requirement);
  }

  @Test
  void isAsOldAsItsOldestPart() {
    source.putRow("seller", "1");
    source.putRow("page", "{<seller>}");
    source.position = 10;
    source.cachedPositions.put("seller", 4L);

    assertThat(expandKey("page").view().getAgeNanos()).isEqualTo(6);
  }

  @Test
  void rereadsAbsentRowThatIsOlderThanItsReference() {
    source.cachedPositions.put("seller", source.position);
    source.putRow("seller", "1");
    source.putRow("page", "{<seller>}");

    assertThat(getText(expandKey("page"))).isEqualTo("{1}");
  }

  @Test
  void rereadsReferenceThatIsOlderThanTheDelete() {
    source.putRow("seller1", "1");
    source.putRow("seller2", "2");
    source.cachedPositions.put("page", source.putRow("page", "{<seller1>}"));
    source.putRow("page", "{<seller2>}");
    source.putRow("seller1", null);

    assertThat(getText(expandKey("page"))).isEqualTo("{2}");
  }

  @Test
  void probesBeforeListingRefersToAbsentRow() {
    source.templateFlags = ViewTemplate.IS_LISTING;
    source.listedPosition = source.putRow("page", "[<card>]");
    source.putRow("card", "1");
    source.putRow("card", null);
    source.probeListener = () -> source.putRow("page", "[]");

    assertThat(getText(expandKey("page"))).as("page after a delete").isEqualTo("[]");
  }

  @Test
  void probesAgainIfRowOfListingIsDeletedAgainAfterTheProbe() {
    source.templateFlags = ViewTemplate.IS_LISTING;
    source.listedPosition = source.putRow("page", "[<card>]");
    source.putRow("card", null);
    source.probeListener =
        () -> {
          source.putRow("card", "1");
          source.putRow("card", null);
          source.probeListener = () -> source.putRow("page", "[]");
        };

    assertThat(getText(expandKey("page"))).as("page after two deletes").isEqualTo("[]");
  }

  @Test
  void probesOnceForAbsentListingWhoseReferrerKeepsChanging() {
    source.templateFlags = RECORDED_ABSENCE;
    source.batchListener = () -> source.putRow("page", "{<detail>}");

    assertThat(getText(expandKey("page"))).isEqualTo("{null}");
    assertThat(source.batches).containsExactly("[page]", "[detail]", "[detail]");
  }

  @Test
  void failsIfReferrerKeepsChangingAndAbsenceIsNotRecorded() {
    source.templateFlags = ViewTemplate.REFERS_TO_LISTING;
    source.batchListener = () -> source.putRow("page", "{<detail>}");

    assertThat(expandKey("page").error()).isInstanceOf(FreshnessUnprovenException.class);
  }

  @Test
  void failsOnlyNullBetweenListingsIfAbsenceIsNotRecorded() {
    source.templateFlags = ViewTemplate.IS_LISTING | ViewTemplate.REFERS_TO_LISTING;
    source.listedPosition = source.putRow("page", "[<detail>]");

    assertThat(expandKey("page").error())
        .isInstanceOf(FreshnessUnprovenException.class)
        .hasMessageContaining("primary key");
    source.putRow("detail", "1");
    assertThat(getText(expandKey("page"))).isEqualTo("[1]");
  }

  @Test
  void rereadsOlderListingBeforeFailingIfAbsenceIsNotRecorded() {
    source.templateFlags = ViewTemplate.IS_LISTING | ViewTemplate.REFERS_TO_LISTING;
    source.cachedPositions.put("detail", source.position);
    source.putRow("detail", "1");
    source.putRow("page", "[<detail>]");

    assertThat(getText(expandKey("page"))).isEqualTo("[1]");
  }

  @Test
  void findsRowOfReferredListingThatReturnsAfterTheProbe() {
    source.templateFlags = ViewTemplate.REFERS_TO_LISTING;
    source.putRow("page", "{<detail>}");
    source.probeListener =
        () -> {
          source.putRow("page", "{}");
          source.putRow("page", "{<detail>}");
          source.probeListener = () -> source.putRow("detail", "1");
        };

    assertThat(getText(expandKey("page"))).as("page whose reference returned").isEqualTo("{1}");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, ViewTemplate.IS_LISTING})
  void findsRowOfReferredListingWhoseAbsenceWasInterrupted(int referrerFlag) {
    source.templateFlags = RECORDED_ABSENCE | referrerFlag;
    source.putRow("page", "{<detail>}");
    source.probeListener =
        () -> {
          // A step finds the row inserted and deleted.
          source.putRow("detail", null);
          source.probeListener = () -> source.putRow("detail", "1");
          source.putRow("page", "{1,<detail>}");
        };

    assertThat(getText(expandKey("page"))).as("page after a skipped state").isEqualTo("{1,1}");
  }

  @Test
  void probesForEachOfTwoListingsUntilEarlierProbesCoverThem() {
    source.templateFlags = RECORDED_ABSENCE | ViewTemplate.IS_LISTING;
    source.putRow("detail", null);
    long position = source.putRow("page", "[<detail>]");

    assertThat(getText(expandKey("page"))).isEqualTo("[null]");
    source.listedPosition = position;
    assertThat(getText(expandKey("page"))).isEqualTo("[null]");

    assertThat(source.batches)
        .containsExactly("[page]", "[detail]", "[page]", "[detail]", "[page]", "[detail]");
  }

  @Test
  void probesBeforeReferredListingIsAbsent() {
    source.templateFlags = ViewTemplate.REFERS_TO_LISTING;
    source.putRow("page", "{<detail>}");
    source.probeListener = () -> source.putRow("detail", "1");

    assertThat(getText(expandKey("page"))).isEqualTo("{1}");
  }

  @Test
  void probesOnceForNullInListingUntilEarlierProbesCoverIt() {
    source.templateFlags = ViewTemplate.IS_LISTING;
    source.putRow("page", "[<card>]");
    long deletePosition = source.putRow("card", null);

    assertThat(getText(expandKey("page"))).isEqualTo("[null]");
    source.listedPosition = deletePosition;
    source.putRow("page", "[<card>,1]");
    assertThat(getText(expandKey("page"))).isEqualTo("[null,1]");

    assertThat(source.batches)
        .containsExactly("[page]", "[card]", "[page, card]", "[page]", "[card]");
  }

  @Test
  void acceptsAbsentRowAlthoughEachReadRaisesValidFrom() {
    source.putRow("page", "{<seller>}");
    source.reportsHeadAsValidFrom = true;
    source.batchListener = () -> source.position++;

    assertThat(getText(expandKey("page"))).isEqualTo("{null}");
    assertThat(source.batches).containsExactly("[page]", "[seller]", "[page]");
  }

  @Test
  void readsFromPrimaryAfterTwoPassesAndFailsIfPartsKeepChanging() {
    source.reportsHeadAsValidFrom = true;
    source.batchListener = () -> source.putRow("page", "{<seller>}");

    assertThat(expandKey("page").error()).isInstanceOf(FreshnessUnprovenException.class);
    assertThat(source.requirements)
        .extracting(ReadRequirement::primaryOnly)
        .startsWith(false, false, false, false, true);
  }

  @Test
  void rereadsRootThatExpiredWhileItsPartsWereRead() {
    source.putRow("seller", "1");
    source.cachedPositions.put("page", source.putRow("page", "{old<seller>}"));
    source.putRow("page", "{new<seller>}");
    source.batchListener =
        () -> source.stalenessFloor = source.batches.isEmpty() ? 0 : source.position;

    assertThat(getText(expandKey("page"))).isEqualTo("{new1}");
  }

  @Test
  void failsOnlyTheViewsWithAFailedPart() {
    source.putRow("page1", "{<failing>}");
    source.putRow("page2", "{<seller>}");

    List<ViewOutcome> outcomes = expandKeys(ReadRequirement.DEFAULT, "page1", "page2");

    assertThat(outcomes.get(0).error()).hasMessage("failing");
    assertThat(getText(outcomes.get(1))).isEqualTo("{null}");
  }

  @Test
  void failsEveryViewAfterAHistoryChange() {
    source.putRow("page1", "{<seller>}");
    source.putRow("page2", "{<lost>}");

    assertThat(expandKeys(ReadRequirement.DEFAULT, "page1", "page2"))
        .hasSize(2)
        .allMatch(outcome -> outcome.error() instanceof HistoryChangedException);
  }

  @Test
  void rejectsMoreThanFiveLevels() {
    source.putRow("6", "0");
    for (int level = 5; level >= 1; level--) {
      source.putRow(Integer.toString(level), "[<" + (level + 1) + ">]");
    }
    source.putRow("sharing", "<4><2>");
    source.putRow("cycle", "<cycle>");

    assertThat(getText(expandKey("2"))).isEqualTo("[[[[0]]]]");
    for (String key : List.of("1", "sharing", "cycle")) {
      assertRejected(key, "max_expansion_level_count=5");
    }
  }

  @Test
  void limitsDistinctKeysForEachView() {
    source.putRow("first", formatReferences("a", 999));
    source.putRow("second", formatReferences("b", 999));
    source.putRow("excess", formatReferences("c", 1000));

    assertThat(expandKeys(ReadRequirement.DEFAULT, "first", "second"))
        .extracting(ViewExpansionTest::getText)
        .containsOnly("null".repeat(999));
    assertRejected("excess", "max_expansion_key_count=1000");
  }

  @Test
  void countsEachRepetitionTowardTheByteLimit() {
    source.putRow("large", "x".repeat(1 << 20));
    source.putRow("exact", "<large>".repeat(16));
    source.putRow("excess", "<exact>".repeat(1000));

    assertThat(expandKey("exact").view().getAnswer().value()).hasSize(16 << 20);
    assertRejected("excess", "max_expansion_bytes=16777216");
  }

  private void assertRejected(String key, String limit) {
    assertThat(expandKey(key).error())
        .isInstanceOf(RequestRejectedException.class)
        .hasMessageContaining(limit);
  }

  private ViewOutcome expandKey(String key) {
    return expandKeys(ReadRequirement.DEFAULT, key).get(0);
  }

  private List<ViewOutcome> expandKeys(ReadRequirement requirement, String... names) {
    List<Key> keys = Stream.of(names).map(Key::of).toList();
    var results = new ArrayList<ViewOutcome>();
    source.readParts(
        keys,
        requirement,
        outcomes ->
            ViewExpansion.expandViews(source, keys, outcomes, requirement, results::addAll));
    assertThat(results).hasSameSizeAs(keys);
    return results;
  }

  private static String formatReferences(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "<" + prefix + index + ">")
        .collect(joining());
  }

  private static String getText(ViewOutcome outcome) {
    return new String(outcome.view().getAnswer().value(), UTF_8);
  }

  /** Answers from a key's cached position unless a floor is higher. Ages count positions. */
  private static final class VersionedSource implements PartSource {
    final Map<String, Long> cachedPositions = new HashMap<>();
    final List<String> batches = new ArrayList<>();
    final List<ReadRequirement> requirements = new ArrayList<>();
    long position = 1;
    long stalenessFloor;
    boolean reportsHeadAsValidFrom;
    long listedPosition;
    int templateFlags;
    Runnable batchListener = () -> {};
    Runnable probeListener = () -> {};
    private final Map<String, TreeMap<Long, String>> rows = new HashMap<>();

    long putRow(String key, String text) {
      rows.putIfAbsent(key, new TreeMap<>());
      rows.get(key).put(++position, text);
      return position;
    }

    @Override
    public void readParts(
        List<Key> keys, ReadRequirement requirement, Consumer<List<ReadOutcome>> callback) {
      assertThat(keys).hasSizeLessThanOrEqualTo(1000);
      batchListener.run();
      if (requirement.maxStalenessNanos() == 0) {
        probeListener.run();
      }
      batches.add(keys.toString());
      requirements.add(requirement);
      callback.accept(keys.stream().map(key -> readRow(key.toString(), requirement)).toList());
    }

    @Override
    public long recheckStaleness(Answer answer) {
      return answer.validThrough() < stalenessFloor ? -1 : position - answer.validThrough();
    }

    @Override
    public long findListedPosition(Answer answer) {
      return listedPosition;
    }

    private ReadOutcome readRow(String key, ReadRequirement requirement) {
      if (key.equals("failing")) {
        return new ReadOutcome(null, new FreshnessUnprovenException(key));
      }
      if (key.equals("lost")) {
        return new ReadOutcome(null, new HistoryChangedException(key));
      }
      long floor = requirement.minimum() == null ? 0 : requirement.minimum().position();
      long validThrough =
          Math.max(Math.max(floor, stalenessFloor), cachedPositions.getOrDefault(key, position));
      Map.Entry<Long, String> row =
          rows.getOrDefault(key, new TreeMap<>()).floorEntry(validThrough);
      long version = row == null ? 0 : row.getKey();
      long validFrom = reportsHeadAsValidFrom ? validThrough : version;
      String text = row == null ? null : row.getValue();
      Answer answer;
      if (text == null) {
        answer = new Answer(1, null, Answer.NO_VERSION, validFrom, validThrough);
      } else if (text.contains("<")) {
        answer =
            new Answer(
                1,
                Templates.encodeTemplate(text, templateFlags),
                ViewTemplate.markVersion(version),
                validFrom,
                validThrough);
      } else {
        answer = new Answer(1, text.getBytes(UTF_8), version, validFrom, validThrough);
      }
      return new ReadOutcome(UncheckedAnswers.createAnswer(answer, 0), null);
    }
  }
}
