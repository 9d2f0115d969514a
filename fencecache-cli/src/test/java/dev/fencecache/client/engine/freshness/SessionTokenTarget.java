package dev.fencecache.client.engine.freshness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.fuzz.FuzzTarget;
import dev.fencecache.client.exception.InvalidTokenException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** A token is invalid, or has no floor above the one that is verified and survives formatting. */
public final class SessionTokenTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    List<SessionToken.KeyFloor> floors =
        List.of(new SessionToken.KeyFloor(-1, 9), new SessionToken.KeyFloor(2, 8));
    return Stream.of(new SessionToken(1, 7, floors), new SessionToken(1, 0, List.of()))
        .map(token -> Base64.getUrlDecoder().decode(token.format()))
        .map(bytes -> Arrays.copyOf(bytes, bytes.length - Integer.BYTES))
        .toList();
  }

  /** Parses the input as text, and as a payload with the valid checksum that a forger would add. */
  @Override
  public void checkInput(byte[] input) {
    checkText(new String(input, UTF_8));
    var checksum = new CRC32C();
    checksum.update(input);
    ByteBuffer forged =
        ByteBuffer.allocate(input.length + Integer.BYTES)
            .put(input)
            .putInt((int) checksum.getValue());
    checkText(Base64.getUrlEncoder().withoutPadding().encodeToString(forged.array()));
  }

  private static void checkText(String text) {
    SessionToken token;
    try {
      token = SessionToken.parse(text);
    } catch (InvalidTokenException e) {
      return;
    }
    long highestPosition = token.findHighestFloor().position();
    assertThat(token.baseFloor()).isBetween(0L, highestPosition);
    assertThat(token.keyFloors())
        .allSatisfy(floor -> assertThat(floor.position()).isBetween(0L, highestPosition));
    assertThat(SessionToken.parse(token.format())).isEqualTo(token);
  }
}
