"""The client commands of release 0.4.0's documents, and a comparison of their results."""

import csv
import json
import subprocess

# These print text for people, which may change, so only their exit status is compared.
TEXT_COMMANDS = [
    "status",
    "coverage",
    "coverage --ingress a --egress c --epoch {epoch}",
    "coverage --from 2h",
    "billing register customers.csv",
    "billing customers",
    "billing",
    "matrix {period} --format csv",
    "query {period} --ingress",
    "billing --customer servers --intervals --format csv",
    "query --from 2h --address 64.0.0.7",
    "query --from 5m --port 23 --group-by src_addr --distinct dst_addr --limit 10",
    "query --tcp-flags syn,!ack --group-by src_addr --distinct dst_addr --top 20",
    "query --from 1d --prefix-file bots.txt --prefix-list dst_addr --group-by src_addr",
    "export --epoch {epoch} --destination udp://127.0.0.1:{port}",
]
DATA_COMMANDS = [
    "query {period} --address 64.0.0.0/9 --format jsonl",
    "query {period} --address 64.0.0.0/9 --format csv",
    "query {period} --address 64.0.0.0/9 --records --format csv",
    "query {period} --protocol udp --fields dst_port,packets,bytes --format csv",
    "query {period} --prefix-file bots.txt --prefix-list src_addr --group-by dst_addr,dst_port"
    " --distinct src_addr --top 20 --format csv",
    "billing {period} --customer sample --format csv",
    "billing {period} --customer sample --intervals --format csv",
    "coverage --epoch {epoch} --format json",
    "query {period} --group-by src_addr/24/48 --top 20 --format csv",
    "query {period} --group-by protocol,dst_port --format csv",
    "query {period} --total --format csv",
]
# Bytes and rates must stay. Coverage figures and their causes may become more exact.
REDEFINED_SUFFIXES = ("_coverage", "gaps", "paths", "is_final", "revision")


def run_commands(program, cluster, epochs, port):
    """Returns each command's result. `port` is that of a local UDP socket for the export."""
    (cluster.directory / "customers.csv").write_text("customer,prefix\nservers,128.0.0.0/2\n")
    (cluster.directory / "bots.txt").write_text("64.0.0.0/12\n")
    start, end = (epoch * cluster.epoch_seconds for epoch in (epochs.start, epochs.stop))
    values = dict(epoch=epochs.start, period=f"--from {start} --to {end}", port=port)
    return {
        command: subprocess.run(
            [program, *command.format(**values).split(), cluster.config_option],
            cwd=cluster.directory,
            capture_output=True,
            text=True,
        )
        for command in TEXT_COMMANDS + DATA_COMMANDS
    }


def parse_rows(command, text):
    """A CSV field's name includes its index, because programs may select columns by index."""
    if command.endswith("csv"):
        header, *rows = csv.reader(text.splitlines())
        names = [f"{index}:{name}" for index, name in enumerate(header)]
        return [dict(zip(names, row)) for row in rows]
    return list(map(json.loads, text.splitlines() if command.endswith("jsonl") else [text]))


def list_differences(expected_results, results):
    for command, result in results.items():
        if result.returncode != 0:
            yield f"`{command}` exited with status {result.returncode}: {result.stderr}"
        elif command in DATA_COMMANDS:
            tables = [
                parse_rows(command, item.stdout) for item in (expected_results[command], result)
            ]
            for name in tables[0][0]:
                before, after = (sorted(str(row.get(name)) for row in rows) for rows in tables)
                may_change = name.endswith(REDEFINED_SUFFIXES) and name in tables[1][0]
                if before != after and not may_change:
                    yield f"`{command}` changed {name} from {before[:3]} to {after[:3]}"
