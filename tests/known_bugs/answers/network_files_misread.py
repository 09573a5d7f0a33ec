#!/usr/bin/python3
"""C15, C19: link tables and graph files that are misread with status 0 and no warning.

--control uses the nearest variant of each file that is read correctly or refused.
"""

import json
import subprocess

from cluster import PROGRAM, run_main


def format_graphs(attributes):
    keys = "".join(f'<key id="{name}" for="edge" attr.name="{name}"/>' for name in attributes)
    values = "".join(f'<data key="{name}">{value}</data>' for name, value in attributes.items())
    pairs = " ".join(f"{name} {value}" for name, value in attributes.items())
    return {
        "JSON": json.dumps(
            {
                "nodes": [{"id": "a"}, {"id": "b"}],
                "links": [{"source": "a", "target": "b", **attributes}],
            }
        ),
        "GML": f'graph [ node [ id 0 label "a" ] node [ id 1 label "b" ] '
        f"edge [ source 0 target 1 {pairs} ] ]",
        "GraphML": f'<graphml>{keys}<graph edgedefault="undirected"><node id="a"/><node id="b"/>'
        f'<edge source="a" target="b">{values}</edge></graph></graphml>',
    }


def list_cases(is_control):
    """Yields (name, file content, expected links)."""
    other_name = "price" if is_control else "cost"
    for attributes in ({"weight": 10, other_name: 9000}, {other_name: 9000, "weight": 10}):
        for format_name, content in format_graphs(attributes).items():
            yield f"{format_name} {attributes}", content, ["a,b,10"]
    for separator in ";" if is_control else "\t|":
        content = "source,target,weight\na,b,10.000\nb,c,1.000.000\n".replace(",", separator)
        yield f"digit groups with {separator!r}", content, ["a,b,10000", "b,c,1000000"]
    total_row = "Total,,3" if is_control else "Total,all,3"
    yield f"row {total_row}", f"source,target,weight\na,b,1\nb,c,2\n{total_row}\n", [
        "a,b,1",
        "b,c,2",
    ]


def shows_bug(is_control):
    misread_count = 0
    for name, content, expected in list_cases(is_control):
        result = subprocess.run(
            [PROGRAM, "topology", "/dev/stdin", "--format=csv"],
            input=content,
            capture_output=True,
            text=True,
            timeout=30,
        )
        assert result.returncode in (0, 2), result.stderr
        actual = result.stdout.split()[1:]
        is_misread = result.returncode == 0 and not result.stderr and actual != expected
        misread_count += is_misread
        print(
            f"{'MISREAD' if is_misread else 'ok'}: {name}: expected {expected} or status 2, "
            f"actual {actual} with status {result.returncode}"
        )
    return misread_count > 0


run_main(shows_bug, __doc__)
