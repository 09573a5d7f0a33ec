# Bug 511: `plan` stated budgets that did not suffice

- **Found by** the clients tester (a model).
- **How it showed:** With one budget of 0, `full_coverage_budget` repeated the given budgets at a coverage of 0.495.
- **Cause:** An empty list of limiting routers was taken for full coverage. The list was empty because the linear program gives the budget 0 no price.
- **Fix:** Below full coverage, the computed budgets stay, and an empty list is filled by what each router lacks.
- **Test:** `test_states_sufficient_budgets_if_only_a_budget_of_0_limits_coverage`, which failed without the fix.
- **Cost:** None.
