#!/usr/bin/python3
"""Below full coverage, `plan` can state the current budgets as `full_coverage_budget`.

Router r2 has the budget 0, which `plan` accepts. The script plans again with the stated budgets and
expects full coverage. The control gives r2 the budget 1.
"""

import json
import tempfile
from pathlib import Path

from harness import run_program, run_script

LINKS = "r1,r2,1 r1,r6,1 r0,r1,2 r2,r3,1 r3,r4,2 r4,r5,1 r4,r7,1 r5,r6,1 r6,r7,1 r7,r8,2"
DEMANDS = (
    "r6,r7,2619 r3,r7,1336 r6,r6,6785 r7,r2,14457 r2,r3,6790 r0,r5,14957 r3,r4,670 r0,r3,1053 "
    "r1,r3,3365 r8,r5,26691 r4,r6,5836 r7,r8,28043 r3,r5,12062"
)


def shows_bug(is_control):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "links").write_text("\n".join(["source,target,weight", *LINKS.split()]))
        (directory / "demands").write_text("\n".join(["source,target,flows", *DEMANDS.split()]))

        def compute_plan(budgets):
            rows = [f"{router},{budget}" for router, budget in budgets.items()]
            (directory / "budgets").write_text("\n".join(["router,budget", *rows]))
            run_program(
                "plan",
                "--topology=links",
                "--demands=demands",
                "--budgets=budgets",
                "--output=plan.json",
                cwd=directory,
            )
            return json.loads((directory / "plan.json").read_text())

        plan = compute_plan({"r2": 1 if is_control else 0})
        second = compute_plan(
            {row["router"]: row["full_coverage_budget"] for row in plan["routers"]}
        )
        print(
            f"min_coverage {plan['min_coverage']:.4f}, limiting_routers {plan['limiting_routers']}"
        )
        print(
            f"min_coverage with full_coverage_budget: expected 1, actual "
            f"{second['min_coverage']:.4f}"
        )
        return second["min_coverage"] < 0.9999


run_script(shows_bug)
