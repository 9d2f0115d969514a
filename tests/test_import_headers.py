from harness import Cluster, expect_failure


@expect_failure("among keys of two letters, the second header has the same bytes as a row")
def test_second_header_among_short_keys_is_no_row(cluster: Cluster) -> None:
    text = "id,name\nde,German\nfr,French\nid,script\nel,Greek\n"

    result = cluster.run_command("import", "-", "--dry-run", check=False, input_text=text)

    assert '{"key":"id"' not in result.stdout
