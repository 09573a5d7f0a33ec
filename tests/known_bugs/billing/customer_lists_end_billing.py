#!/usr/bin/python3
"""M4, C15: lists that name acme's prefix end its assignment, with status 0 and no warning.

--control registers the nearest variant of each list.
"""

from billing_harness import run_reproduction

HEADER = "customer,prefix,from,to\n"
ACME = "acme,198.51.100.0/24,2020-01-01,\n"
INITECH = "initech,203.0.113.0/24,2020-01-01,\n"
TRANSFER = "initech,198.51.100.0/24,2099-01-01,\n"
CASES = {  # The table, that of --control, and the options.
    "sorted_header": (ACME + HEADER + INITECH, HEADER + ACME + INITECH, ["--replace"]),
    "future_transfer": (HEADER + TRANSFER + INITECH, HEADER + ACME + INITECH, ["--replace"]),
    "duration_as_end": (
        HEADER + "acme,198.51.100.0/24,,365d\n",
        HEADER + "acme,198.51.100.0/24,,2099-01-01\n",
        [],
    ),
}


def reproduce_bug(deployment, arguments):
    deployment.generate_scenario()
    deployment.initialize_deployment()
    deployment.start_collectors()
    has_bug = False
    for name, (table, control_table, options) in CASES.items():
        deployment.send_table("register", HEADER + ACME + INITECH, "--reinstate")
        result = deployment.send_table(
            "register", control_table if arguments.control else table, *options, check=False
        )
        [end] = [row["to"] for row in deployment.list_assignments() if row["customer"] == "acme"]
        print(
            f"{name}: status {result.returncode}, standard error {result.stderr!r}, acme ends "
            f"at {end}"
        )
        has_bug |= end is not None and end < "2099"
    return has_bug


run_reproduction(reproduce_bug)
