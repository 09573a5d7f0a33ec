add_module(MODULES controller/planner)
