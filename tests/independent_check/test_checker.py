"""Gives the checker legal records, and records with one planted violation each."""

import json
import unittest
from typing import Any

from .checker import Checker
from .record import Answer, Call, HistoryChange, Interval, Record, Write
from .values import decode_answers, encode_value

KEY = "product:1"


class CheckerTest(unittest.TestCase):
    """Each record begins with version 1 ("old") at time 0 and version 2 ("new") at time 10."""

    def setUp(self) -> None:
        self.record = Record()
        self.add_commit(0, "old", 1)
        self.add_commit(10, "new", 2, actor="writer", shared_session="gateway")

    def add_call(self, start: float, **fields: Any) -> None:
        index = len(self.record.calls)
        defaults: dict[str, Any] = {"end": start + 0.01, "index": index, "actor": f"actor-{index}"}
        self.record.calls.append(Call(start=start, **defaults | fields))

    def add_commit(
        self, start: float, body: str | None, version: int | None, **fields: Any
    ) -> None:
        defaults = {"writes": [Write(KEY, body)], "transaction_id": body or f"delete-{start}"}
        self.add_call(start, versions=[version] if version else [], **defaults | fields)

    def add_read(self, start: float, body: str | None, **fields: Any) -> None:
        self.add_call(start, keys=[KEY], answers=[Answer(KEY, body)], **fields)

    def add_history_change(self, retained_before: float) -> None:
        self.record.history_changes.append(HistoryChange(20, 21, retained_before, retained_before))

    def assert_violations(self, *expected: str) -> None:
        actual = {violation.promise for violation in Checker(self.record).check_record()}
        self.assertEqual(actual, set(expected))

    def test_stale_read(self) -> None:
        self.add_read(14.9, "old")
        self.assert_violations()
        self.add_read(14.9, "old", end=15.1)
        self.assert_violations("bounded_staleness_at_return")
        self.add_read(15.1, "old")
        self.assert_violations("bounded_staleness", "bounded_staleness_at_return")

    def test_stale_absence(self) -> None:
        self.add_read(4.9, None)
        self.assert_violations()
        self.add_read(5.1, None)
        self.assert_violations("bounded_staleness", "bounded_staleness_at_return")

    def test_deleted_row_returns(self) -> None:
        self.add_commit(11, None, 3)
        self.add_read(12, None, actor="reader")
        self.assert_violations()
        self.add_read(13, "new", actor="reader")
        self.assert_violations("monotonic_reads")

    def test_lost_sql_write(self) -> None:
        self.add_commit(11, "sql", None)
        self.add_read(12, "new", primary=True)
        self.assert_violations("no_lost_write")

    def test_value_that_was_never_sent(self) -> None:
        self.add_read(9, "new")
        self.assert_violations("answer_is_committed")

    def test_refused_write_takes_effect(self) -> None:
        self.add_commit(11, "unknown", None, error="INDETERMINATE")
        self.add_read(30, "new")
        self.add_read(31, "unknown")
        self.assert_violations()
        self.add_commit(32, "refused", None, error="UNAVAILABLE")
        self.add_read(33, "refused")
        self.assert_violations("answer_is_committed")

    def test_asynchronous_delete_explains_later_absence(self) -> None:
        self.add_commit(5, None, None, error="INDETERMINATE")
        self.add_read(20, None)
        self.assert_violations()
        self.record.calls[-2].is_visible = True
        self.assert_violations("bounded_staleness", "bounded_staleness_at_return")

    def test_own_write_is_missed(self) -> None:
        self.add_read(11, "old", actor="writer")
        self.assert_violations("read_your_writes")

    def test_write_of_shared_session_is_missed(self) -> None:
        self.add_read(10, "old", shared_session="gateway")
        self.assert_violations()
        self.add_read(11, "old", shared_session="gateway")
        self.assert_violations("read_your_writes")

    def test_tab_misses_write_of_other_tab(self) -> None:
        self.add_commit(11, "next", 3, user="user", delivered_at=13)
        self.add_read(12, "new", user="user", delivered_at=12.1)
        self.add_read(14, "new", user="other", delivered_at=14.1)
        self.assert_violations()
        self.add_read(14, "new", user="user", delivered_at=14.1)
        self.assert_violations("read_your_writes_across_tabs")

    def test_slow_response_makes_visitor_go_backward(self) -> None:
        self.add_read(10.5, "old", user="visitor", delivered_at=13)
        self.add_read(11, "new", user="visitor", delivered_at=12)
        self.add_read(11.5, "old", user="visitor", delivered_at=11.6)
        self.assert_violations()
        self.add_read(12.5, "old", user="visitor", delivered_at=12.6)
        self.assert_violations("monotonic_reads_across_tabs")

    def test_earlier_response_binds_reads_after_slow_response(self) -> None:
        self.add_read(10.5, "old", user="visitor", delivered_at=13)
        self.add_read(11, "new", user="visitor", delivered_at=12)
        self.add_read(14, "old", user="visitor", delivered_at=14.1)
        self.assert_violations("monotonic_reads_across_tabs")

    def test_fallback_misses_commit(self) -> None:
        self.record.outages.append(Interval("kill_cluster", 6, 20))
        self.add_read(10.9, "old", interface="spring-fallback")
        self.assert_violations()
        self.add_read(11.1, "old", interface="spring-fallback")
        self.assert_violations("fallback_is_current")

    def test_pipelined_reads_go_backward(self) -> None:
        self.add_read(11, "new", actor="reader")
        self.add_read(11, "old", actor="reader")
        self.assert_violations("monotonic_reads")

    def test_pipelined_commit_overtakes_read(self) -> None:
        self.add_read(11, "next", actor="writer")
        self.add_commit(11, "next", 3, actor="writer")
        self.assert_violations("pipeline_order")

    def test_new_connection_misses_write(self) -> None:
        self.add_read(12, "old", opened_at=11)
        self.assert_violations("new_connection_is_current")

    def test_max_staleness_is_exceeded(self) -> None:
        self.add_read(10.2, "old", max_staleness_ms=300)
        self.assert_violations()
        self.add_read(10.4, "old", max_staleness_ms=300)
        self.assert_violations("max_staleness")

    def test_age_is_understated(self) -> None:
        self.add_call(12, answers=[Answer(KEY, "old", 1, age_s=1.9)])
        self.assert_violations("reported_age")

    def test_uncached_key_is_stale(self) -> None:
        self.add_commit(11, "count", 3, writes=[Write("stock:1", "count")])
        self.add_call(11.1, answers=[Answer("stock:1", None)])
        self.assert_violations("uncached_prefix")

    def test_value_has_wrong_version(self) -> None:
        self.add_call(11, answers=[Answer(KEY, "old", 2)])
        self.assert_violations("version_matches_value", "version_is_unique")

    def test_version_is_reused(self) -> None:
        self.add_commit(11, "next", 2)
        self.assert_violations("versions_rise", "version_is_unique")

    def test_request_id_commits_twice(self) -> None:
        self.add_commit(11, "old", 1)
        self.assert_violations()
        self.add_commit(12, "old", 3)
        self.assert_violations("request_id_commits_once")

    def test_request_id_commits_twice_after_versions_were_raised(self) -> None:
        self.record.versions_raised_at = 10.5
        self.add_commit(11, "new", 2)
        self.assert_violations()
        self.add_commit(12, "new", 7)
        self.assert_violations("request_id_commits_once")

    def test_transaction_is_partly_applied(self) -> None:
        writes = [Write(KEY, "first"), Write("product:2", "second")]
        self.add_commit(11, "both", None, writes=writes, error="INDETERMINATE")
        self.add_call(13, answers=[Answer("product:2", None)], primary=True)
        self.assert_violations()
        self.add_read(12, "first")
        self.assert_violations("no_lost_write")

    def test_condition_is_ignored(self) -> None:
        for expected_version in (0, 1):
            self.setUp()
            self.add_commit(11, "next", 3, writes=[Write(KEY, "next", expected_version)])
            self.assert_violations("condition_holds")

    def test_condition_is_ignored_after_versions_were_raised(self) -> None:
        self.record.versions_raised_at = 5
        self.add_call(6, keys=[KEY], answers=[Answer(KEY, "old", 101)])
        self.add_commit(11, "next", 103, writes=[Write(KEY, "next", 101)])
        self.assert_violations("condition_holds")

    def test_versions_are_checked_for_writes_after_they_were_raised(self) -> None:
        self.record.versions_raised_at = 11
        self.record.versions_raised_until = 12
        self.add_commit(13, "stale", None, writes=[Write(KEY, "stale", 2)], error="CONFLICT")
        self.add_call(14, keys=[KEY], answers=[Answer(KEY, "new", 102)])
        self.add_commit(15, "next", 103, writes=[Write(KEY, "next", 102)])
        self.assert_violations()
        self.add_commit(16, "current", None, writes=[Write(KEY, "current", 103)], error="CONFLICT")
        self.add_call(17, keys=[KEY], answers=[Answer(KEY, "next", 104)])
        self.add_commit(18, "higher", 110)
        self.add_commit(19, "lower", 105)
        self.assert_violations("conflict_is_real", "version_matches_value", "versions_rise")

    def test_concurrent_conditional_writes_both_commit(self) -> None:
        self.add_commit(11, "first", 3, writes=[Write(KEY, "first", 2)])
        self.assert_violations()
        self.add_commit(11, "second", 4, writes=[Write(KEY, "second", 2)])
        self.assert_violations("condition_holds")

    def test_conflict_with_current_version(self) -> None:
        self.add_commit(11, "next", None, writes=[Write(KEY, "next", 2)], error="CONFLICT")
        self.assert_violations("conflict_is_real")

    def test_resent_request_id_repeats_conflict(self) -> None:
        fields = {"writes": [Write(KEY, "next", 0)], "error": "CONFLICT", "permit": "p"}
        self.add_commit(11, "next", None, **fields)
        self.add_commit(12, None, 3)
        self.add_commit(13, "next", None, **fields)
        self.assert_violations()
        self.add_commit(14, "next", None, transaction_id="other", **fields)
        self.assert_violations("conflict_is_real")

    def test_call_gets_no_reply(self) -> None:
        self.add_call(11, keys=[KEY], error="NO_REPLY")
        self.assert_violations("error_is_typed")

    def test_read_fails_during_rolling_restart(self) -> None:
        self.add_call(12, keys=[KEY], error="UNAVAILABLE")
        self.assert_violations()
        self.record.phases.append(Interval("rolling_restart", 11, 13))
        self.assert_violations("rolling_restart_fails_no_read")

    def test_session_changes_history_silently(self) -> None:
        self.add_history_change(retained_before=5)
        self.add_read(11, "new", history_scope="session")
        self.add_read(30, "old", history_scope="session")
        self.assert_violations("history_change_reported")

    def test_session_continues_only_with_surviving_states(self) -> None:
        self.record.history_changes.append(HistoryChange(20, 21, retained_before=5, lost_after=15))
        self.add_read(11, "new", actor="reader", history_scope="session")
        self.add_read(30, "new", actor="reader", history_scope="session")
        self.assert_violations()
        self.record.calls.pop()
        self.add_read(30, "old", actor="reader", history_scope="session")
        self.assert_violations(
            "monotonic_reads", "bounded_staleness", "bounded_staleness_at_return"
        )

    def test_continued_session_sees_changed_version(self) -> None:
        self.add_history_change(retained_before=15)
        for start, version in [(11, 2), (30, 3)]:
            answers = [Answer(KEY, "new", version)]
            self.add_call(start, keys=[KEY], answers=answers, history_scope="session")
        self.assert_violations("version_matches_value")

    def test_session_misses_lost_write_and_ends_without_error(self) -> None:
        self.add_history_change(retained_before=12)
        self.add_commit(19, "lost", 3, history_scope="session")
        self.add_read(22, "lost", history_scope="session")
        self.assert_violations()
        self.add_read(23, "new", history_scope="session")
        self.assert_violations("session_holds_near_change")

    def test_batch_reports_change_beside_answer_of_new_history(self) -> None:
        self.add_history_change(retained_before=12)
        self.add_commit(19, "lost", 3, history_scope="session")
        self.add_read(22, "new", history_scope="session", error="HISTORYCHANGED")
        self.assert_violations("session_holds_near_change")

    def test_promotion_loses_acknowledged_commit(self) -> None:
        self.record.history_changes.append(HistoryChange(20, 21, 12, 12, is_promotion=True))
        self.add_commit(18, "sql", None, interface="sql")
        self.add_read(22, "new", primary=True)
        self.assert_violations()
        self.add_commit(19, "acknowledged", 3)
        self.assert_violations("no_lost_write")

    def test_commit_acknowledged_during_promotion_is_lost(self) -> None:
        self.record.history_changes.append(HistoryChange(20, 21, 12, 12, is_promotion=True))
        self.add_commit(20.5, "acknowledged", 3)
        self.add_read(22, "new", primary=True)
        self.assert_violations("no_lost_write")

    def test_version_of_lost_commit_is_reused(self) -> None:
        self.add_history_change(retained_before=5)
        self.add_commit(30, "next", 2)
        self.assert_violations("version_is_unique")

    def test_sync_misses_commit(self) -> None:
        self.add_read(11, "old", synced_at=9.9)
        self.assert_violations()
        self.add_read(11, "old", synced_at=10.1)
        self.assert_violations("sync_covers_commits")

    def test_view_misses_own_write(self) -> None:
        self.add_call(11, answers=[Answer(KEY, "old", derived_key="item:1")], actor="writer")
        self.assert_violations("read_your_writes")

    def test_page_misses_own_insert(self) -> None:
        self.add_commit(11, None, 3)
        self.add_commit(12, "inserted", 4, actor="inserter")
        self.add_call(14, answers=[Answer(KEY, None, derived_key="page:0")], actor="inserter")
        self.assert_violations("read_your_writes")

    def test_page_misses_own_update_of_inserted_row(self) -> None:
        self.add_commit(11, None, 3)
        self.add_commit(12, "inserted", 4, actor="inserter")
        self.add_commit(13, "updated", 5, actor="updater")
        self.add_call(14, answers=[Answer(KEY, None, derived_key="page:0")], actor="updater")
        self.assert_violations("read_your_writes")
        self.record.upgraded_at = 12.5
        self.assert_violations("read_your_writes")
        self.record.upgraded_at = 15
        self.assert_violations()

    def test_page_misses_own_insert_before_upgrade(self) -> None:
        self.record.upgraded_at = 15
        self.add_commit(11, None, 3)
        self.add_commit(12, "inserted", 4, actor="inserter")
        self.add_call(13, answers=[Answer(KEY, None, derived_key="page:0")], actor="inserter")
        self.assert_violations("read_your_writes")

    def test_view_misses_own_delete(self) -> None:
        self.add_commit(11, None, 3, actor="deleter")
        self.add_call(12, answers=[Answer(KEY, "new", derived_key="item:1")], actor="deleter")
        self.assert_violations("read_your_writes")

    def test_view_goes_backward(self) -> None:
        for body, derived_key in [("new", "item:1"), ("old", "shelf:0")]:
            self.add_call(11, answers=[Answer(KEY, body, derived_key=derived_key)], actor="reader")
        self.assert_violations()
        self.add_call(12, answers=[Answer(KEY, "old", derived_key="item:1")], actor="reader")
        self.assert_violations("monotonic_reads")

    def test_view_has_two_values_with_one_version(self) -> None:
        for body in ("old", "new"):
            self.add_call(11, answers=decode_answers("item:1", encode_value(KEY, body).encode(), 7))
        self.assert_violations("version_is_unique")

    def test_list_shows_part_of_transaction(self) -> None:
        self.add_commit(11, "both", None, writes=[Write(KEY, "a"), Write("product:2", "b")])
        self.add_call(12, answers=decode_answers("shelf:0", b'[{"id":1,"body":"a"}]'))
        self.assert_violations("view_is_snapshot")

    def test_reference_is_dangling(self) -> None:
        self.add_call(11, answers=decode_answers("page:0", b'{"rows":[{"id":1,"item":null}]}'))
        self.assert_violations("answer_is_committed")

    def test_session_fails_after_crash(self) -> None:
        self.add_history_change(retained_before=20)
        self.add_call(23, error="HISTORYCHANGED", history_scope="session")
        self.assert_violations("history_change_reported_once")

    def test_session_fails_twice(self) -> None:
        self.add_history_change(retained_before=5)
        self.add_read(22, "new", actor="reader", history_scope="session")
        self.add_call(23, error="HISTORYCHANGED", history_scope="session")
        self.add_read(24, "old", actor="reader", history_scope="session")
        self.assert_violations()
        self.add_call(25, error="HISTORYCHANGED", history_scope="session")
        self.assert_violations("history_change_reported_once")

    def test_commit_with_lost_token_is_acknowledged(self) -> None:
        self.add_history_change(retained_before=5)
        self.add_read(11, "new", actor="token", history_scope="token")
        self.add_commit(30, "later", 3, actor="token", history_scope="token", interface="http")
        self.assert_violations("history_change_reported")
        self.add_call(31, error="HISTORYCHANGED", actor="token", history_scope="token")
        self.assert_violations("history_change_reported", "history_change_reported_once")

    def test_token_misses_own_commit_in_new_history(self) -> None:
        self.add_history_change(retained_before=15)
        self.add_commit(22, "later", 3, actor="token", history_scope="token", interface="http")
        self.add_read(23, "new", actor="token", history_scope="token")
        self.assert_violations("read_your_writes")

    def test_connection_fails_current_token_twice(self) -> None:
        self.add_history_change(retained_before=5)
        self.add_read(30, "old", actor="token", history_scope="token")
        self.add_call(31, error="HISTORYCHANGED", actor="token", history_scope="token", opened_at=1)
        self.assert_violations()
        self.add_call(32, error="HISTORYCHANGED", actor="token", history_scope="token", opened_at=1)
        self.assert_violations("history_change_reported_once")

    def test_connection_of_new_history_reports_change(self) -> None:
        self.add_history_change(retained_before=5)
        self.add_read(30, "old", actor="token", history_scope="token")
        self.add_call(
            31, error="HISTORYCHANGED", actor="token", history_scope="token", opened_at=22
        )
        self.assert_violations("history_change_reported_once")
        self.add_commit(22, "next", None, error="INDETERMINATE", actor="writer", opened_at=22)
        self.assert_violations()

    def test_lost_commit_is_served_after_promotion(self) -> None:
        self.add_history_change(retained_before=5)
        self.add_read(25, "new")
        self.assert_violations()
        self.add_read(27, "new")
        self.assert_violations("answer_is_committed")

    def test_crash_undoes_returned_value(self) -> None:
        self.add_history_change(retained_before=20)
        self.add_commit(18, "unflushed", None, error="INDETERMINATE")
        self.add_read(22, "new", primary=True)
        self.assert_violations()
        self.add_read(19, "unflushed")
        self.assert_violations("no_lost_write")

    def test_read_is_stale_in_both_histories(self) -> None:
        self.add_history_change(retained_before=20)
        self.add_read(22, "old")
        self.assert_violations("fresh_in_either_history")

    def test_permit_commits_after_later_edit(self) -> None:
        self.add_commit(12, "later", 3, drawn_after=10.5, drawn_by=10.6)
        self.add_commit(13, "delayed", 4, drawn_after=11, drawn_by=11.1)
        self.assert_violations()
        self.record.calls[-2].drawn_after, self.record.calls[-2].drawn_by = 11.2, 11.3
        self.assert_violations("later_edit_is_kept")

    def test_permit_commits_after_later_sql(self) -> None:
        self.add_commit(12, None, None, interface="sql")
        self.add_commit(13, "delayed", 4, drawn_after=11, drawn_by=11.1)
        self.assert_violations()
        self.add_commit(12.5, "sql", None, interface="sql")
        self.assert_violations("later_edit_is_kept")

    def test_only_package_resends_before_expired_permit(self) -> None:
        self.add_commit(11, "resent", None, error="EXPIRED", interface="django")
        self.add_read(12, "resent")
        self.assert_violations()
        self.add_commit(13, "refused", None, error="EXPIRED", interface="resp")
        self.add_read(14, "refused")
        self.assert_violations("answer_is_committed")

    def test_pooled_connection_reports_change_without_loss(self) -> None:
        self.add_call(30, keys=[KEY], error="HISTORYCHANGED", interface="express", actor="user", history_scope="user")
        self.assert_violations("history_change_reported_once")
        self.add_history_change(retained_before=15)
        self.assert_violations()

    def add_shelf_rows(self) -> None:
        """The shelf then has the bodies a, b, c, d and new, in this order."""
        for row_id, body in enumerate("abcd", start=2):
            self.add_commit(1, body, 1, writes=[Write(f"product:{row_id}", body)])

    def add_listing_read(self, start: float, key: str, document: object, **fields: Any) -> None:
        self.add_call(start, keys=[key], answers=decode_answers(key, json.dumps(document).encode()), **fields)

    def add_page_read(self, start: float, page: int, rows: dict[int, str], total_count: int = 5) -> None:
        items = [{"id": row_id, "body": body} for row_id, body in rows.items()]
        self.add_listing_read(start, f"aisle:0:{page}", {"total_count": total_count, "items": items})

    def test_page_omits_row(self) -> None:
        self.add_shelf_rows()
        self.add_page_read(20, 1, {2: "a", 3: "b", 4: "c", 5: "d"})
        self.add_page_read(20, 2, {1: "new"})
        self.assert_violations()
        self.add_page_read(20, 1, {2: "a", 4: "c", 5: "d", 1: "new"})
        self.assert_violations("bounded_staleness", "bounded_staleness_at_return")

    def test_page_is_out_of_order(self) -> None:
        self.add_shelf_rows()
        self.add_page_read(20, 1, {3: "b", 2: "a", 4: "c", 5: "d"})
        self.assert_violations("answer_is_committed")

    def test_second_page_repeats_row_of_first(self) -> None:
        self.add_shelf_rows()
        self.add_page_read(20, 2, {5: "d", 1: "new"})
        self.assert_violations("count_matches_rows")

    def test_count_is_stale(self) -> None:
        self.add_shelf_rows()
        self.add_listing_read(5.9, "aisle:0:count", 1)
        self.add_listing_read(20, "summary:0", {"rows": {"count": 5}})
        self.assert_violations()
        self.add_listing_read(6.1, "aisle:0:count", 4)
        self.assert_violations("count_matches_rows")

    def test_count_misses_own_delete(self) -> None:
        self.add_commit(11, None, 3, actor="deleter")
        self.add_listing_read(12, "aisle:0:count", 1)
        self.assert_violations()
        self.add_listing_read(12, "aisle:0:count", 1, actor="deleter")
        self.assert_violations("count_matches_rows")

    def test_offer_shows_before_or_after_its_period(self) -> None:
        self.add_commit(20, "sale", None, writes=[Write("offer:0", "sale")])
        self.add_commit(30, None, None, writes=[Write("offer:0", None)])
        self.add_listing_read(34, "offers:", [{"id": 0, "body": "sale"}])
        self.assert_violations()
        self.add_listing_read(19, "offers:", [{"id": 0, "body": "sale"}])
        self.add_listing_read(36, "offers:", [{"id": 0, "body": "sale"}])
        self.assert_violations("answer_is_committed", "bounded_staleness", "bounded_staleness_at_return")
