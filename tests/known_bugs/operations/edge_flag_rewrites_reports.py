#!/usr/bin/python3
"""Making a router an edge router changes the final report of an earlier epoch.

--control publishes demands that name no further router.
"""

from operations_cluster import IS_CONTROL, run_scenario


def write_demands(cluster, pairs):
    rows = [f"{source},{target},400" for source, target in pairs]
    return f"--demands={cluster.write_table('demands.csv', ['source,target,flows', *rows])}"


def read_answers(cluster, epoch):
    commands = [["coverage"], ["query", "--ingress"]]
    results = [
        cluster.run_client(*command, f"--epoch={epoch}", "--format=json", check=False)
        for command in commands
    ]
    return [" ".join((result.stdout or result.stderr).split()) for result in results]


def check_scenario(cluster):
    cluster.start(links=["ac", "ab"], init_options=[write_demands(cluster, ["ac"])])
    epoch = cluster.send_epoch()
    cluster.wait_for_final_report(epoch + 2)
    expected_answers = read_answers(cluster, epoch)
    print(
        cluster.run_init(
            "--update", write_demands(cluster, ["ac", "ca" if IS_CONTROL else "bc"])
        ).stdout
    )
    cluster.run_client("publish")
    cluster.sleep_until_epoch(cluster.get_epoch() + 2)
    actual_answers = read_answers(cluster, epoch)
    for expected, actual in zip(expected_answers, actual_answers):
        print(
            f"expected {expected[:900]}\nactual   {'equal' if actual == expected else actual[:900]}"
        )
    return actual_answers != expected_answers


run_scenario(check_scenario)
