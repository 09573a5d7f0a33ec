from cluster_support import run_flowstitch


def test_budget_of_zero_is_refused(tmp_path):
    (tmp_path / "links.csv").write_text("source,target,weight\na,b,1\n")
    (tmp_path / "budgets.csv").write_text("router,budget\nb,0\n")
    options = ["--topology", tmp_path / "links.csv", "--budgets", tmp_path / "budgets.csv"]
    result = run_flowstitch("init", *options, "--output", tmp_path / "output", expected_status=2)
    assert "record_budget of b must be a number from 1" in result.stderr
    assert not (tmp_path / "output").exists()
