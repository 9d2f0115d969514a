package dev.fencecache.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class CallTableTest {
  private final CallTable<String> table = new CallTable<>();

  @Test
  void givesLateReplyToNoLaterCall() {
    long firstId = table.addCall("first");
    assertThat(table.removeCall(firstId)).isEqualTo("first");

    table.addCall("second");

    assertThat(table.removeCall(firstId)).isNull();
  }

  @Test
  void skipsCallsThatHandlerAddsOrRemoves() {
    table.addCall("first");
    long secondId = table.addCall("second");
    var removedCalls = new ArrayList<String>();

    table.removeCalls(
        call -> true,
        call -> {
          removedCalls.add(call);
          table.removeCall(secondId);
          table.addCall("retry");
        });

    assertThat(removedCalls).containsExactly("first");
    assertThat(table.removeOldestCall(call -> false)).isNull();
    assertThat(table.removeOldestCall(call -> true)).isEqualTo("retry");
  }
}
