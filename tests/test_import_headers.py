from harness import Cluster


def test_second_header_among_short_keys_is_no_row(cluster: Cluster) -> None:
    text = "id,name\nde,German\nfr,French\nid,script\nel,Greek\n"

    result = cluster.run_command("import", "-", "--dry-run", check=False, input_text=text)

    assert '{"key":"id"' not in result.stdout
    assert "line 4" in result.stderr and "--single-header" in result.stderr
