from live_cluster import requires_namespaces
from packaged_network import start_packaged_cluster
from test_igp_onboarding import check_first_query

pytestmark = requires_namespaces


def test_the_first_query_is_exact_without_a_written_table(tmp_path):
    with start_packaged_cluster(tmp_path, "ospf", 3) as cluster:
        check_first_query(cluster)
